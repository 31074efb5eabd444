package dev.ledgerline.rows;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.client.LedgerlineClient;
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
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A proxy before a coordinator that misbehaves as a test tells it, and a client that goes through it. */
public final class Proxy implements AutoCloseable {
    public final String url;
    public final LedgerlineClient client;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final String upstream;
    private final HttpServer server;

    public interface Script {
        /** Null hangs up. */
        @Nullable
        Answer answer(Call call) throws IOException;
    }

    public record Answer(int status, String contentType, String body) {
        public static Answer ofItsOwn(int status) {
            return new Answer(status, "text/plain", "no");
        }
    }

    public final class Call {
        private final HttpExchange exchange;
        private @Nullable String key;

        private Call(HttpExchange exchange) {
            this.exchange = exchange;
            key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
        }

        public boolean is(String method, String pathPattern) {
            return exchange.getRequestMethod().equals(method)
                    && exchange.getRequestURI().getPath().matches(pathPattern);
        }

        public Call withoutKey() {
            key = null;
            return this;
        }

        public Answer forward() throws IOException {
            HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(upstream + exchange.getRequestURI()))
                    .method(
                            exchange.getRequestMethod(),
                            BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
            String features = exchange.getRequestHeaders().getFirst(DeletionVector.HEADER);
            if (features != null) {
                request.header(DeletionVector.HEADER, features);
            }
            if (key != null) {
                request.header("Idempotency-Key", key);
            }
            HttpResponse<String> reply = http.sendAsync(
                            request.build(), BodyHandlers.ofString(StandardCharsets.ISO_8859_1))
                    .join();
            for (String header : List.of("Ledgerline-Table-Id", "Ledgerline-Version")) {
                reply.headers().firstValue(header).ifPresent(value -> exchange.getResponseHeaders()
                        .set(header, value));
            }
            return new Answer(
                    reply.statusCode(),
                    reply.headers().firstValue("Content-Type").orElse("text/plain"),
                    reply.body());
        }
    }

    public Proxy(TestCluster cluster, Duration retryFor, Script script) throws IOException {
        upstream = cluster.coordinator.url();
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            Answer answer = script.answer(new Call(exchange));
            if (answer != null) {
                byte[] body = answer.body.getBytes(StandardCharsets.ISO_8859_1);
                exchange.getResponseHeaders().set("Content-Type", answer.contentType);
                exchange.sendResponseHeaders(answer.status, body.length == 0 ? -1 : body.length);
                exchange.getResponseBody().write(body);
            }
            exchange.close();
        });
        server.start();
        url = "http://localhost:" + server.getAddress().getPort();
        client = LedgerlineClient.builder(url).retryFor(retryFor).connect();
    }

    @Override
    public void close() {
        client.close();
        server.stop(0);
    }
}
