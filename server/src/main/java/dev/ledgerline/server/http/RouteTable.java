package dev.ledgerline.server.http;

import dev.ledgerline.api.LedgerlineException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jetty.util.URIUtil;
import org.jspecify.annotations.Nullable;

/** Finds the route for a request. It matches the path as sent, so that {@code ..} is a name and never a step back. */
final class RouteTable {
    private final List<Pattern> patterns;

    RouteTable(List<Route> routes) {
        this.patterns = routes.stream()
                .map(route -> new Pattern(route, stepsOf(route.path())))
                .toList();
    }

    record Match(Route route, Map<String, String> pathValues) {}

    @Nullable
    Match find(String method, String path) {
        List<String> steps = stepsOf(path);
        for (Pattern pattern : patterns) {
            if (pattern.takes(method) && pattern.matches(steps)) {
                return new Match(pattern.route, pattern.valuesIn(steps));
            }
        }
        return null;
    }

    List<String> methodsAt(String path) {
        List<String> steps = stepsOf(path);
        return patterns.stream()
                .filter(pattern -> pattern.matches(steps))
                .map(pattern -> pattern.route.method())
                .toList();
    }

    private static List<String> stepsOf(String path) {
        return List.of(path.split("/", -1));
    }

    private record Pattern(Route route, List<String> steps) {
        /** Load balancers probe with HEAD. Elsewhere it would do a plan's work for nothing. */
        boolean takes(String method) {
            return route.method().equals(method)
                    || (method.equals("HEAD") && route.method().equals("GET") && route.role() == Role.ANYONE);
        }

        boolean matches(List<String> actual) {
            if (actual.size() != steps.size()) {
                return false;
            }
            for (int i = steps.size() - 1; i >= 0; i--) {
                if (isVariable(i) ? actual.get(i).isEmpty() : !steps.get(i).equals(actual.get(i))) {
                    return false;
                }
            }
            return true;
        }

        Map<String, String> valuesIn(List<String> actual) {
            Map<String, String> values = new HashMap<>();
            for (int i = 0; i < steps.size(); i++) {
                if (isVariable(i)) {
                    String name = steps.get(i).substring(1, steps.get(i).length() - 1);
                    values.put(name, decode(actual.get(i), name.equals("namespace")));
                }
            }
            return values;
        }

        private boolean isVariable(int step) {
            return steps.get(step).startsWith("{");
        }

        private static String decode(String step, boolean hasLevels) {
            // Jetty drops what follows a semicolon, which would make "a;b" name the table "a".
            if (step.contains(";")) {
                throw LedgerlineException.badRequest("A name in the path cannot hold a semicolon: '" + step + "'.");
            }
            String name = URIUtil.decodePath(step);
            if (name.chars()
                    .anyMatch(c -> c == '\\'
                            || (Character.isISOControl(c) && !(hasLevels && c == Parameters.LEVEL_SEPARATOR)))) {
                throw LedgerlineException.badRequest(
                        "A name in the path cannot hold a backslash or a control character: '" + step + "'.");
            }
            return name;
        }
    }
}
