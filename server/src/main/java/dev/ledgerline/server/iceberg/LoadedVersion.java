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
import org.jspecify.annotations.Nullable;

/**
 * The table and the version that a client loaded last under a name. A request for a plan need name neither, but clients
 * return cookies. Each version has a cookie of its own, so the later of two loads counts whichever reply comes last.
 * All tables of one catalog object share them, so what a {@link TableHandle} tells comes first, and a
 * {@link HandleGuard} stops the other handles.
 */
final class LoadedVersion {
    private static final String PREFIX = "ledgerline-version-";

    /** Marks a client that loads tables with the short list of snapshots. */
    private static final String LAZY = "ledgerline-lazy-snapshots";

    /** These mark a client that has loaded several under one name. It may hold any of them, so they never expire. */
    private static final String SEVERAL_VERSIONS = "ledgerline-several-versions";

    private static final String SEVERAL_TABLES = "ledgerline-several-tables";

    private LoadedVersion() {}

    /**
     * A Java client that loads the short list fetches the long one later, by a request that looks like a load. It takes only
     * the snapshots from the reply.
     */
    static boolean isOnlyListing(Exchange exchange) {
        return "all".equals(exchange.query().optionalText("snapshots")) && has(exchange, LAZY);
    }

    static String pathOf(Exchange exchange, String tables) {
        return tables + "/" + URLEncoder.encode(exchange.path().text("table"), StandardCharsets.UTF_8);
    }

    /** @param tables the path below which the request names the table */
    static void remember(Exchange exchange, String tables, TableInfo loaded) {
        String path = pathOf(exchange, tables);
        TableHandle.of(exchange).ifPresent(handle -> handle.moveTo(exchange, path, loaded));
        String name = PREFIX + loaded.version();
        if (sent(exchange).stream().anyMatch(cookie -> !cookie.getValue().equals(loaded.id()))) {
            exchange.addCookie(
                    HttpCookie.build(SEVERAL_TABLES, "true").path(path).build());
        } else if (sent(exchange).stream().anyMatch(cookie -> !cookie.getName().equals(name))) {
            exchange.addCookie(
                    HttpCookie.build(SEVERAL_VERSIONS, "true").path(path).build());
        }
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
        Optional<At> loaded = ownVersion(exchange)
                .or(() -> versionsIn(sent, table).max(Long::compare).map(At::version));
        boolean isOfAnother =
                handle.filter(own -> !own.tableId().equals(table.id())).isPresent();
        if (isOfAnother || (loaded.isEmpty() && !sent.isEmpty())) {
            throw LedgerlineException.badRequest("The table '" + exchange.table()
                    + "' has been dropped and created anew since it was loaded. Load it again.");
        }
        return loaded;
    }

    /** Without any cookie, a refreshed handle looks like one that has not moved. */
    private static Optional<At> ownVersion(Exchange exchange) {
        return TableHandle.of(exchange).filter(own -> !sent(exchange).isEmpty()).flatMap(own -> own.version(exchange));
    }

    /** Null if the client can hold no handle that this request's plan would not suit. */
    static @Nullable HandleGuard guardOf(Exchange exchange, boolean namesSnapshot) {
        if (!isIcebergsOwn(exchange) || ownVersion(exchange).isPresent()) {
            return null;
        }
        // Loads that ran side by side have not seen each other's cookies.
        List<HttpCookie> sent = sent(exchange);
        boolean severalTables = has(exchange, SEVERAL_TABLES)
                || sent.stream().map(HttpCookie::getValue).distinct().count() > 1;
        if (namesSnapshot) {
            return severalTables ? HandleGuard.TABLE : null;
        }
        return severalTables || has(exchange, SEVERAL_VERSIONS) || sent.size() > 1 ? HandleGuard.VERSION : null;
    }

    /** For a plan that names no version in any way. Iceberg's own clients keep cookies, and mean the version that they loaded. */
    static void requireNoneLost(Exchange exchange) {
        if (isIcebergsOwn(exchange)) {
            throw LedgerlineException.badRequest(
                    "The request lacks the cookie that tells which version was loaded. Have any"
                            + " proxy keep cookies and the path, or give the scan a snapshot id.");
        }
    }

    private static boolean isIcebergsOwn(Exchange exchange) {
        return Reader.isPyIceberg(exchange) || Reader.isIcebergForJava(exchange);
    }

    private static boolean has(Exchange exchange, String name) {
        return exchange.cookies().stream().anyMatch(cookie -> cookie.getName().equals(name));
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
