package dev.ledgerline.rows.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Introspection;
import dev.ledgerline.rows.query.Syntax.Edits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The comparisons of a float with a number that is known only as the statement runs. DuckDB would round that to a float,
 * and gives all operands of a {@code BETWEEN} or an {@code IN} one type. One binding tells the operands' own types.
 */
final class FloatComparisons {
    /** Keeps a type, and can be found in the bound plan. */
    private static final String TAG = "CASE WHEN '%s' IS NULL THEN NULL ELSE operand END";

    private static final String LIST_OF = "list_transform(operand, lambda n: %s)";

    private enum Shape {
        VALUE,
        LIST,
        QUERY
    }

    private record Side(JsonNode node, Shape shape) {}

    /** Its first side is compared with each of the others. */
    private record Comparison(JsonNode node, List<Side> sides) {}

    private final Engine engine;
    private final Syntax syntax;
    private final List<Comparison> comparisons;
    private final IdentityHashMap<JsonNode, JsonNode> types = new IdentityHashMap<>();

    FloatComparisons(Engine engine, JsonNode tree, Edits standIns, List<BoundCast> casts) {
        this.engine = engine;
        syntax = new Syntax(engine);
        comparisons = casts.stream().noneMatch(FloatingNumbers.COMPARES_ROUNDED.or(FloatingNumbers.COMPARES_WIDENED))
                ? List.of()
                : Syntax.nodesOf(tree)
                        .map(node -> new Comparison(node, sidesOf(node)))
                        .filter(each -> each.sides.stream().anyMatch(side -> Syntax.varies(side.node)))
                        .toList();
        if (!comparisons.isEmpty() && !findTypes(tree, standIns, false)) {
            findTypes(tree, standIns, true);
        }
    }

    /** Turns those of several types into comparisons of two sides each. */
    Edits inPairs() {
        Edits edits = new Edits();
        comparisons.stream()
                .filter(each -> each.sides.size() > 2 && hasFloat(each) && !Syntax.mayBeRandom(each.sides.get(0).node))
                .filter(each -> each.sides.stream().skip(1).anyMatch(side -> Syntax.varies(side.node)))
                .filter(each ->
                        each.sides.stream().anyMatch(side -> typeOf(side).equals("DOUBLE") || isRounded(side)))
                .forEach(each -> edits.put(each.node, this::split));
        return edits;
    }

    /** Puts a formula of {@code n} in the place of each exact number that is compared with a float. */
    Edits converted(String formula) {
        Edits edits = new Edits();
        comparisons.stream()
                .filter(each -> each.sides.size() == 2 && hasFloat(each))
                .flatMap(each -> each.sides.stream())
                .filter(this::isRounded)
                .forEach(side -> edits.put(
                        side.node,
                        inside(
                                side,
                                side.shape == Shape.LIST ? LIST_OF.formatted(formula) : Syntax.applying(formula))));
        return edits;
    }

    private static List<Side> sidesOf(JsonNode node) {
        if (node.path("subquery_type").asText().equals("ANY")) {
            return node.at("/child/function_name").asText().equals("row")
                    ? List.of()
                    : List.of(new Side(node.path("child"), Shape.VALUE), new Side(node.path("subquery"), Shape.QUERY));
        } else if (node.path("function_name").asText().matches("(?i)contains|(list|array)_(contains|has)")) {
            return List.of(
                    new Side(node.at("/arguments/1/expression"), Shape.VALUE),
                    new Side(node.at("/arguments/0/expression"), Shape.LIST));
        } else if (!node.path("type").asText().startsWith("COMPARE_")) {
            return List.of();
        }
        return Stream.concat(
                        Stream.of("left", "right", "input", "lower", "upper")
                                .filter(node::has)
                                .map(node::path),
                        node.path("children").valueStream())
                .map(side -> new Side(side, Shape.VALUE))
                .toList();
    }

    /** @param withRepeats whether equal comparisons must stay equal, as where a grouped one is spelled again */
    private boolean findTypes(JsonNode tree, Edits standIns, boolean withRepeats) {
        Map<String, Integer> numbers = new HashMap<>();
        Map<String, List<Side>> byTag = new HashMap<>();
        Edits tagged = new Edits().putAll(standIns);
        for (Comparison comparison : comparisons) {
            String form = withRepeats ? Numerals.formOf(comparison.node, false) : String.valueOf(numbers.size());
            int number = numbers.computeIfAbsent(form, unused -> numbers.size());
            for (int i = 0; i < comparison.sides.size(); i++) {
                Side side = comparison.sides.get(i);
                String tag = "side " + i + " of comparison " + number;
                if (!side.node.has("literal")) {
                    byTag.computeIfAbsent(tag, unused -> new ArrayList<>()).add(side);
                    tagged.put(side.node, inside(side, TAG.formatted(tag)));
                }
            }
        }
        Optional<JsonNode> plan = Introspection.boundPlan(engine, Introspection.unparse(engine, tagged.applyTo(tree)));
        plan.stream()
                .flatMap(Syntax::nodesOf)
                .filter(bound -> bound.has("case_checks"))
                .forEach(bound -> {
                    String tag = bound.at("/case_checks/0/when_expr/children/0/value/value")
                            .asText();
                    for (Side side : byTag.getOrDefault(tag, List.of())) {
                        JsonNode type = bound.at(
                                side.shape == Shape.LIST ? "/return_type/type_info/child_type" : "/return_type");
                        types.merge(
                                side.node, type, (one, other) -> one.equals(other) ? one : MissingNode.getInstance());
                    }
                });
        return plan.isPresent();
    }

    private UnaryOperator<JsonNode> inside(Side side, String template) {
        return side.shape == Shape.QUERY ? syntax.selecting(template) : syntax.inside(template);
    }

    private String typeOf(Side side) {
        return types.getOrDefault(side.node, MissingNode.getInstance())
                .path("id")
                .asText();
    }

    private boolean hasFloat(Comparison comparison) {
        return comparison.sides.stream().anyMatch(side -> typeOf(side).equals("FLOAT"));
    }

    private boolean isRounded(Side side) {
        return BoundCast.isExactNumber(typeOf(side)) && Syntax.varies(side.node);
    }

    private JsonNode split(JsonNode comparison) {
        List<JsonNode> sides = sidesOf(comparison).stream().map(Side::node).toList();
        JsonNode subject = sides.get(0);
        boolean isRange = comparison.has("lower");
        List<JsonNode> pairs = new ArrayList<>();
        List<JsonNode> constants = new ArrayList<>(List.of(subject));
        for (JsonNode other : sides.subList(1, sides.size())) {
            if (isRange || Syntax.varies(other)) {
                String operator = !isRange ? "=" : pairs.isEmpty() ? ">=" : "<=";
                pairs.add(syntax.expression("a " + operator + " b").setAll(Map.of("left", subject, "right", other)));
            } else {
                constants.add(other);
            }
        }
        if (constants.size() > 1) {
            pairs.add(with("a IN (b)", constants));
        }
        ObjectNode whole = with(isRange ? "a AND b" : "a OR b", pairs);
        boolean isNegated = comparison.path("type").asText().startsWith("COMPARE_NOT_");
        return (isNegated ? with("NOT a", List.of(whole)) : whole)
                .put("alias", comparison.path("alias").asText());
    }

    private ObjectNode with(String template, List<JsonNode> children) {
        ObjectNode node = syntax.expression(template);
        node.putArray("children").addAll(children);
        return node;
    }
}
