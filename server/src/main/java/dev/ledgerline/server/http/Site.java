package dev.ledgerline.server.http;

import dev.ledgerline.api.Sequencing;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What a listener serves.
 *
 * @param guard throws unless the request may act in the given role
 * @param errorFormat by the request's method and path, as in {@code GET /health}
 * @param sequencing what replies say of this coordinator's load
 */
public record Site(
        List<Route> routes,
        BiConsumer<Exchange, Role> guard,
        Function<String, Problem.Format> errorFormat,
        Supplier<Sequencing> sequencing) {
    /** Routes under this path are for other coordinators, and are served for as long as this one may sequence. */
    public static final String INTERNAL = "/internal/";
}
