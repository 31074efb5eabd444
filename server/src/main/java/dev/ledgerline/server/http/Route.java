package dev.ledgerline.server.http;

import java.util.List;
import java.util.function.Consumer;

/**
 * One operation of the API.
 *
 * @param name the operation's id in the OpenAPI file, and its label in metrics
 * @param path steps in braces match any one step
 * @param parameters the query parameters that it takes; any other is refused
 * @param servesAnyTable whether a token that is limited to some tables may use it, since it tells nothing of the others
 * @param action runs on a network thread, so it must hand anything slow to a lane
 */
public record Route(
        String name,
        String method,
        String path,
        Role role,
        List<String> parameters,
        boolean servesAnyTable,
        Consumer<Exchange> action) {

    /**
     * {@code request} is a method, a path and any parameters, as in {@code GET /v1/tables/{table}?version&timestamp}.
     */
    public static Route of(String name, String request, Role role, Consumer<Exchange> action) {
        List<String> words = List.of(request.split("[ ?&]", -1));
        return new Route(name, words.get(0), words.get(1), role, words.subList(2, words.size()), false, action);
    }

    public Route forAnyTable() {
        return new Route(name, method, path, role, parameters, true, action);
    }
}
