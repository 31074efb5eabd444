package dev.ledgerline.server.iceberg;

import dev.ledgerline.server.http.Exchange;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpCookie;

/**
 * The highest version of a table that a client has planned, by a cookie. An append that rests on that version may rest on
 * its rows. The version is in the cookie's name, so the higher of two counts whichever reply comes last.
 */
final class PlannedVersion {
    private static final String PREFIX = "ledgerline-planned-";

    private PlannedVersion() {}

    /** @param path below which the request names the table */
    static void remember(Exchange exchange, String path, String tableId, long version) {
        if (of(exchange, tableId).orElse(-1) < version) {
            exchange.addCookie(
                    HttpCookie.build(PREFIX + version, tableId).path(path).build());
            sent(exchange)
                    .filter(earlier -> !earlier.getName().equals(PREFIX + version))
                    .forEach(earlier -> exchange.addCookie(HttpCookie.build(earlier.getName(), "")
                            .path(path)
                            .maxAge(0)
                            .build()));
        }
    }

    static OptionalLong of(Exchange exchange, String tableId) {
        return sent(exchange)
                .filter(cookie -> cookie.getValue().equals(tableId))
                .mapToLong(cookie -> Long.parseLong(cookie.getName().substring(PREFIX.length())))
                .max();
    }

    private static Stream<HttpCookie> sent(Exchange exchange) {
        return exchange.cookies().stream().filter(cookie -> cookie.getName().matches(PREFIX + "\\d{1,18}"));
    }
}
