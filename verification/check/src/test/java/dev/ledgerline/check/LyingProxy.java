package dev.ledgerline.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Stands before one coordinator, and tells one lie once the load is under way. */
final class LyingProxy implements AutoCloseable {
    private static final String TABLE_ID = "Ledgerline-Table-Id";
    private static final long FIRST_VERSION_TO_LIE_AT = 20;

    enum Lie {
        NONE,
        /** Acknowledges a commit that it never passed on. */
        LOST_COMMIT,
        /** Passes a commit on twice, the first time without its key. */
        DUPLICATE,
        /** Answers a plan of the newest version with a right plan of an older one. */
        STALE_READ,
        /** Renames one file in a plan. */
        WRONG_FILE,
        /** Passes late commits on to whichever table has the name. */
        IGNORED_TABLE_ID
    }

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicLong newestVersion = new AtomicLong();
    private final AtomicBoolean hasLied = new AtomicBoolean();
    private final Set<String> keys = ConcurrentHashMap.newKeySet();
    private final HttpServer server;
    private final String coordinator;
    private final Lie lie;

    LyingProxy(String coordinator, Lie lie) throws IOException {
        this.coordinator = coordinator;
        this.lie = lie;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1000);
        server.setExecutor(threads);
        server.createContext("/", this::handle);
        server.start();
    }

    String url() {
        return "http://localhost:" + server.getAddress().getPort();
    }

    boolean hasLied() {
        return hasLied.get();
    }

    private void handle(HttpExchange exchange) throws IOException {
        String route = exchange.getRequestURI().toString();
        String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        if (route.contains("-reused")) {
            handleReusedName(exchange, route, body);
            return;
        }
        if (exchange.getRequestHeaders().containsKey("Accept")) {
            HttpResponse<byte[]> arrow = forward(exchange, route, body, List.of("Authorization", "Accept"));
            reply(exchange, arrow.statusCode(), arrow.body());
            return;
        }
        boolean keyedAppend =
                route.endsWith("/commits") && isNewKey(exchange) && body.lines().count() == 1;
        boolean newestPlan = route.contains("/files?") && !route.contains("version=");
        if (keyedAppend && isTimeFor(Lie.LOST_COMMIT)) {
            reply(exchange, 200, "{\"version\":" + (newestVersion.get() + 1) + "}");
            return;
        }
        if (keyedAppend && isTimeFor(Lie.DUPLICATE)) {
            assertThat(forward(exchange, route, body, List.of("Authorization")).statusCode())
                    .isEqualTo(200);
        }
        if (newestPlan && isTimeFor(Lie.STALE_READ)) {
            route += "&version=1";
        }
        HttpResponse<byte[]> response = forward(exchange, route, body, List.of("Authorization", "Idempotency-Key"));
        if (route.endsWith("/commits") && response.statusCode() == 200) {
            newestVersion.accumulateAndGet(
                    new ObjectMapper().readTree(response.body()).path("version").asLong(), Math::max);
        }
        String text = new String(response.body(), StandardCharsets.UTF_8);
        boolean renames = newestPlan && text.contains(".parquet") && isTimeFor(Lie.WRONG_FILE);
        reply(exchange, response.statusCode(), renames ? text.replaceFirst("\\.parquet", ".orc") : text);
    }

    private void handleReusedName(HttpExchange exchange, String route, String body) throws IOException {
        boolean ignoresId = lie == Lie.IGNORED_TABLE_ID && route.contains("/commits");
        List<String> headers = List.of(TABLE_ID, "Authorization", "Idempotency-Key");
        HttpResponse<byte[]> response =
                forward(exchange, route, body, headers.subList(ignoresId ? 1 : 0, headers.size()));
        response.headers().firstValue(TABLE_ID).ifPresent(id -> {
            exchange.getResponseHeaders().set(TABLE_ID, id);
            if (ignoresId
                    && response.statusCode() == 200
                    && !id.equals(exchange.getRequestHeaders().getFirst(TABLE_ID))) {
                hasLied.set(true);
            }
        });
        reply(exchange, response.statusCode(), response.body());
    }

    private boolean isNewKey(HttpExchange exchange) {
        String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
        return key != null && keys.add(key);
    }

    private boolean isTimeFor(Lie candidate) {
        return lie == candidate && newestVersion.get() >= FIRST_VERSION_TO_LIE_AT && !hasLied.getAndSet(true);
    }

    private HttpResponse<byte[]> forward(HttpExchange exchange, String route, String body, List<String> headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(coordinator + route))
                .method(exchange.getRequestMethod(), BodyPublishers.ofString(body));
        for (String header : headers) {
            exchange.getRequestHeaders()
                    .getOrDefault(header, List.of())
                    .forEach(value -> request.header(header, value));
        }
        return http.sendAsync(request.build(), BodyHandlers.ofByteArray()).join();
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        reply(exchange, status, body.getBytes(StandardCharsets.UTF_8));
    }

    private static void reply(HttpExchange exchange, int status, byte[] bytes) throws IOException {
        exchange.sendResponseHeaders(status, bytes.length == 0 ? -1 : bytes.length);
        exchange.getResponseBody().write(bytes);
        exchange.close();
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }
}
