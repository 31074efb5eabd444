package dev.ledgerline.iceberg;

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
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A load balancer before a coordinator, which can lose the reply to a commit and have the client send it again. */
final class Relay implements AutoCloseable {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final HttpServer server;
    private final String target;
    private final AtomicReference<@Nullable Runnable> beforeCommit = new AtomicReference<>();
    private final AtomicReference<@Nullable Runnable> afterCommit = new AtomicReference<>();
    private volatile boolean cutsCommits;

    Relay(String target) throws IOException {
        this.target = target;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::pass);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    void holdNextCommit(Runnable meanwhile) {
        beforeCommit.set(meanwhile);
    }

    void loseNextCommitsReply(Runnable meanwhile) {
        afterCommit.set(meanwhile);
    }

    /** From now on half of each commit arrives, so it is refused before anyone can know it for a repeat. */
    void cutCommitsShort() {
        cutsCommits = true;
    }

    private void pass(HttpExchange exchange) throws IOException {
        try (exchange) {
            String method = exchange.getRequestMethod();
            boolean isCommit =
                    method.equals("POST") && exchange.getRequestURI().getPath().matches(".*/tables/[^/]+");
            byte[] body = exchange.getRequestBody().readAllBytes();
            HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(target + exchange.getRequestURI()))
                    .timeout(Duration.ofMinutes(1))
                    .method(
                            method,
                            BodyPublishers.ofByteArray(body, 0, body.length / (isCommit && cutsCommits ? 2 : 1)));
            Runnable first = isCommit ? beforeCommit.getAndSet(null) : null;
            if (first != null) {
                first.run();
            }
            HttpResponse<byte[]> reply =
                    http.sendAsync(request.build(), BodyHandlers.ofByteArray()).join();
            Runnable meanwhile = isCommit ? afterCommit.getAndSet(null) : null;
            if (meanwhile != null) {
                meanwhile.run();
                exchange.getResponseHeaders().add("Retry-After", "1");
                exchange.sendResponseHeaders(503, -1);
            } else {
                exchange.sendResponseHeaders(reply.statusCode(), reply.body().length == 0 ? -1 : reply.body().length);
                exchange.getResponseBody().write(reply.body());
            }
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
