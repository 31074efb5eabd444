package dev.ledgerline.server.http;

import java.util.List;
import java.util.function.Consumer;

/**
 * One operation of the API.
 *
 * @param name the operation's id in the OpenAPI file, and its label in metrics
 * @param path steps in braces match any one step
 * @param parameters the query parameters that it takes; any other is refused
 * @param action runs on a network thread, so it must hand anything slow to a lane
 */
public record Route(
        String name, String method, String path, Role role, List<String> parameters, Consumer<Exchange> action) {

    /**
     * {@code request} is a method, a path and any parameters, as in {@code GET /v1/tables/{table}?version&timestamp}.
     */
    public static Route of(String name, String request, Role role, Consumer<Exchange> action) {
        List<String> words = List.of(request.split("[ ?&]", -1));
        return new Route(name, words.get(0), words.get(1), role, words.subList(2, words.size()), action);
    }
}
