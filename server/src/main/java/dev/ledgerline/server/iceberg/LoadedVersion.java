package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.At;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.server.http.Exchange;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpCookie;

/**
 * The table and the version that a client loaded last under a name. A request for a plan need name neither, but clients
 * return cookies. Each version has a cookie of its own, so the later of two loads counts whichever reply comes last.
 * All tables of one catalog object share them, so what a {@link TableHandle} tells comes first.
 */
final class LoadedVersion {
    private static final String PREFIX = "ledgerline-version-";

    /** Marks a client that loads tables with the short list of snapshots. */
    private static final String LAZY = "ledgerline-lazy-snapshots";

    private LoadedVersion() {}

    /**
     * A Java client that loads the short list fetches the long one later, by a request that looks like a load. It takes only
     * the snapshots from the reply.
     */
    static boolean isOnlyListing(Exchange exchange) {
        return "all".equals(exchange.query().optionalText("snapshots"))
                && exchange.cookies().stream()
                        .anyMatch(cookie -> cookie.getName().equals(LAZY));
    }

    static String pathOf(Exchange exchange, String tables) {
        return tables + "/" + URLEncoder.encode(exchange.table(), StandardCharsets.UTF_8);
    }

    /** @param tables the path below which the request names the table */
    static void remember(Exchange exchange, String tables, TableInfo loaded) {
        String path = pathOf(exchange, tables);
        TableHandle.of(exchange).ifPresent(handle -> handle.moveTo(exchange, path, loaded));
        String name = PREFIX + loaded.version();
        // A client takes in a reply's cookies one by one. So the last one stays, for its other threads' plans
        // meanwhile.
        long last = versionsIn(sent(exchange), loaded)
                .filter(version -> version <= loaded.version())
                .max(Long::compare)
                .orElse(loaded.version());
        for (HttpCookie earlier : sent(exchange)) {
            if (!earlier.getName().equals(name) && !earlier.getName().equals(PREFIX + last)) {
                exchange.addCookie(HttpCookie.build(earlier.getName(), "")
                        .path(path)
                        .maxAge(0)
                        .build());
            }
        }
        exchange.addCookie(HttpCookie.build(name, loaded.id()).path(path).build());
        if ("refs".equals(exchange.query().optionalText("snapshots")) && !Reader.isPyIceberg(exchange)) {
            exchange.addCookie(HttpCookie.build(LAZY, "true").path(tables).build());
        }
    }

    /** Empty for a client that keeps no cookies. Refuses one that has loaded only an earlier table of the name. */
    static Optional<At> of(Exchange exchange, TableInfo table) {
        List<HttpCookie> sent = sent(exchange);
        Optional<TableHandle> handle = TableHandle.of(exchange);
        Optional<At> loaded = handle.flatMap(own -> own.version(exchange))
                .or(() -> versionsIn(sent, table).max(Long::compare).map(At::version));
        boolean isOfAnother =
                handle.filter(own -> !own.tableId().equals(table.id())).isPresent();
        if (isOfAnother || (loaded.isEmpty() && !sent.isEmpty())) {
            throw LedgerlineException.badRequest("The table '" + exchange.table()
                    + "' has been dropped and created anew since it was loaded. Load it again.");
        }
        return loaded;
    }

    /** For a plan that names no version in any way. Iceberg's own clients keep cookies, and mean the version that they loaded. */
    static void requireNoneLost(Exchange exchange) {
        if (Reader.isPyIceberg(exchange) || Reader.isIcebergForJava(exchange)) {
            throw LedgerlineException.badRequest(
                    "The request lacks the cookie that tells which version was loaded. Have any"
                            + " proxy keep cookies and the path, or give the scan a snapshot id.");
        }
    }

    private static Stream<Long> versionsIn(List<HttpCookie> cookies, TableInfo table) {
        return cookies.stream()
                .filter(cookie -> cookie.getValue().equals(table.id()))
                .map(cookie -> Long.parseLong(cookie.getName().substring(PREFIX.length())));
    }

    private static List<HttpCookie> sent(Exchange exchange) {
        return exchange.cookies().stream()
                .filter(cookie -> cookie.getName().matches(PREFIX + "\\d{1,18}"))
                .toList();
    }
}
