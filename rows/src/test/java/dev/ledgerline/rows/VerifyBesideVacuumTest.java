package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.command.Product;
import dev.ledgerline.rows.Proxy.Answer;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifyBesideVacuumTest {
    @Test
    void aFileThatVacuumTakesDuringTheCheckIsNoDamage(@TempDir Path folder) throws IOException {
        AtomicBoolean isVacuumed = new AtomicBoolean();
        try (TestCluster cluster = new TestCluster(folder);
                Product product = Product.in(folder);
                Proxy proxy = new Proxy(cluster, Duration.ofMinutes(1), call -> {
                    // A command that learnt of the coordinator would go round the proxy.
                    Answer answer = call.is("GET", ".*/members") ? Answer.ofItsOwn(404) : call.forward();
                    if (call.is("POST", ".*/files") && !isVacuumed.get()) {
                        cluster.rows.delete("t", "id = 1", RewriteOptions.DEFAULTS);
                        cluster.expireAllButTheNewestVersion("t");
                        cluster.client.table("t").vacuum(false, path -> isVacuumed.set(true));
                    }
                    return answer;
                })) {
            cluster.append("t", "id\n1\n2\n");

            Product.Result result = product.run("verify", "t", "--data", "--coordinator", proxy.url);

            assertThat(isVacuumed).as(result.toString()).isTrue();
            assertThat(result.status()).as(result.toString()).isZero();
        }
    }
}
