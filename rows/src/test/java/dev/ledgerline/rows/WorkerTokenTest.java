package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.Product;
import dev.ledgerline.command.Product.Service;
import dev.ledgerline.core.runtime.Platform;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES)
class WorkerTokenTest {
    private static final String ADMIN = "token-that-may-admin";
    private static final String WORKER = "token-of-the-workers";
    private static final String BOTH = "admin " + ADMIN + "\nwrite " + WORKER + "\n";

    @TempDir
    Path folder;

    @Test
    void aWorkerGoesOnOnceItsTokenIsBack() throws Exception {
        Path tokens = Files.writeString(folder.resolve("tokens"), BOTH);
        Path log = folder.resolve("worker.log");
        try (Product product = Product.in(folder)) {
            Service coordinator = product.coordinator(product.store(), "--token-file", tokens.toString());
            try (LedgerlineClient admin =
                    LedgerlineClient.builder(coordinator.url()).token(ADMIN).connect()) {
                admin.create("t", Schemas.table("id long"));
            }
            product.environment().put("LEDGERLINE_TOKEN", WORKER);
            Process worker = product.start(product.command("worker", "--coordinator", coordinator.url())
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile()));
            await(() -> isServed(coordinator));

            Files.writeString(tokens, "admin " + ADMIN + "\n");
            await(() -> Files.readString(log).contains("not in this coordinator's token file"));
            Files.writeString(tokens, BOTH);

            await(() -> !worker.isAlive() || isServed(coordinator));
            assertThat(worker.isAlive()).isTrue();
        }
    }

    private static boolean isServed(Service coordinator) throws IOException, InterruptedException {
        HttpRequest delete = HttpRequest.newBuilder(URI.create(coordinator.url() + "/v1/tables/t/statements"))
                .version(HttpClient.Version.HTTP_1_1)
                .header("Authorization", "Bearer " + ADMIN)
                .POST(HttpRequest.BodyPublishers.ofString("{\"operation\":\"delete\",\"where\":\"id = 1\"}"))
                .build();
        return HttpClient.newHttpClient()
                .send(delete, HttpResponse.BodyHandlers.ofString())
                .body()
                .contains("\"merge\"");
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Platform.system().sleep(Duration.ofMillis(50));
        }
    }
}
