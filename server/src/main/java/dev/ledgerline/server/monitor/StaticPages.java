package dev.ledgerline.server.monitor;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The status page and the OpenAPI file. They hold no data, so they need no token; the page asks for one. */
public final class StaticPages {
    private static final String POLICY =
            "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'";
    private static final String SCRIPT = "text/javascript; charset=utf-8";
    private static final String HTML = "text/html; charset=utf-8";
    private static final Map<String, String> ASSETS = Map.of(
            "status.css",
            "text/css; charset=utf-8",
            "status.js",
            SCRIPT,
            "chart.js",
            SCRIPT,
            "page.js",
            SCRIPT,
            "tables.js",
            SCRIPT);

    private StaticPages() {}

    public static List<Route> routes() {
        return List.of(
                Route.of("statusPage", "GET /", Role.ANYONE, exchange -> send(exchange, "status.html", HTML)),
                Route.of("asset", "GET /assets/{name}", Role.ANYONE, StaticPages::sendAsset),
                Route.of(
                        "openApi",
                        "GET /openapi.json",
                        Role.ANYONE,
                        exchange -> send(exchange, "openapi.json", MediaTypes.JSON)));
    }

    private static void sendAsset(Exchange exchange) {
        String name = exchange.path().text("name");
        String contentType = ASSETS.get(name);
        if (contentType == null) {
            throw LedgerlineException.notFound("There is no asset '" + name + "'.");
        }
        send(exchange, name, contentType);
    }

    private static void send(Exchange exchange, String resource, String contentType) {
        exchange.setHeader("Content-Security-Policy", POLICY);
        exchange.setHeader("X-Content-Type-Options", "nosniff");
        exchange.setHeader("Cache-Control", "no-cache");
        exchange.send(200, contentType, read(resource));
    }

    private static byte[] read(String resource) {
        try (InputStream in = Objects.requireNonNull(StaticPages.class.getResourceAsStream(resource), resource)) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
