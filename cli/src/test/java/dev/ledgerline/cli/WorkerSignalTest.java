package dev.ledgerline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.command.Product;
import java.io.BufferedReader;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WorkerSignalTest {
    /** SIGHUP takes the same way, but a test that runs under nohup could not send it. */
    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aWorkerThatASignalEndsSaysSo(@TempDir Path folder) throws Exception {
        try (Product product = Product.in(folder)) {
            String url = product.coordinator(product.store()).url();
            Process worker = product.start(
                    product.command("worker", "--coordinator", url).redirectErrorStream(true));
            BufferedReader log = worker.inputReader(UTF_8);
            assertThat(log.lines().anyMatch(line -> line.contains("Taking tasks")))
                    .isTrue();

            new Product.Service(worker, url).signal("TERM");

            assertThat(log.lines()).anyMatch(line -> line.contains("Stopping"));
        }
    }
}
