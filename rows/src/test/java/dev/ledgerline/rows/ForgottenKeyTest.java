package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.rows.append.AppendOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A commit lands, its reply is lost, and its writer is paused until the key is forgotten. A proxy stands in for the
 * wait: it passes the first attempt on without its key.
 */
class ForgottenKeyTest {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final AtomicBoolean lostAReply = new AtomicBoolean();
    private TestCluster cluster;
    private HttpServer proxy;
    private LedgerlineClient writer;

    @BeforeEach
    void twoFiles(@TempDir Path folder) throws IOException {
        cluster = new TestCluster(folder);
        cluster.append("t", "id\n1\n");
        cluster.append("t", "id\n2\n");
        proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", this::forward);
        proxy.start();
        writer = LedgerlineClient.connect(
                "http://localhost:" + proxy.getAddress().getPort());
    }

    @AfterEach
    void stop() {
        writer.close();
        proxy.stop(0);
        cluster.close();
    }

    @Test
    void anAppendThatIsSkippedForItsOwnEpochKeepsItsFiles() {
        AppendOptions options = AppendOptions.DEFAULTS.withCommit(CommitOptions.NONE.withEpoch("scanner", 1));

        assertThat(new Rows(writer)
                        .append("t", List.of(cluster.file("id\n3\n")), options)
                        .repeated())
                .isTrue();

        assertThat(cluster.select("FROM t ORDER BY id")).containsExactly("(1,)", "(2,)", "(3,)");
    }

    @Test
    void anOptimizeThatConflictsWithItsOwnCommitKeepsItsFiles() {
        new Rows(writer).optimize("t", null, 1 << 20, null);

        assertThat(lostAReply).isTrue();
        assertThat(cluster.livePaths("t")).hasSize(1);
        assertThat(cluster.select("FROM t ORDER BY id")).containsExactly("(1,)", "(2,)");
    }

    private void forward(HttpExchange exchange) throws IOException {
        boolean loses = exchange.getRequestURI().getPath().endsWith("/commits") && !lostAReply.getAndSet(true);
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(cluster.coordinator.url() + exchange.getRequestURI()))
                .method(
                        exchange.getRequestMethod(),
                        BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
        String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
        if (key != null && !loses) {
            request.header("Idempotency-Key", key);
        }
        HttpResponse<byte[]> reply =
                http.sendAsync(request.build(), BodyHandlers.ofByteArray()).join();
        if (!loses) {
            for (String header : List.of("Content-Type", "Ledgerline-Table-Id", "Ledgerline-Version")) {
                reply.headers().firstValue(header).ifPresent(value -> exchange.getResponseHeaders()
                        .set(header, value));
            }
            exchange.sendResponseHeaders(reply.statusCode(), reply.body().length);
            exchange.getResponseBody().write(reply.body());
        }
        exchange.close();
    }
}
