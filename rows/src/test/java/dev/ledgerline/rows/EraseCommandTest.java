package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.Product;
import dev.ledgerline.command.Product.Service;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.s3.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code erase} as users run it: on S3, with tokens, two coordinators and a worker. */
@Timeout(300)
class EraseCommandTest {
    private static final String SECRET = "aaa.gone.4711";
    private static final String WHERE = "email = '" + SECRET + "'";

    @TempDir
    Path folder;

    @Test
    void onlyAnAdminErasesAndIsToldWhatIsOutOfReach() throws IOException, InterruptedException {
        String store = S3Server.shared().newLocation();
        String backups = folder.resolve("backups").toString();
        String tokens = Files.writeString(
                        folder.resolve("tokens"),
                        "admin token-that-may-admin\nadmin token-of-one-team tables=t\nwrite token-that-may-write\n")
                .toString();
        String rows = Files.writeString(folder.resolve("rows.csv"), "id,email\n1," + SECRET + "\n2,b\n")
                .toString();
        try (Product product = Product.in(folder)) {
            product.environment().putAll(S3Server.shared().environment());
            Service first = product.coordinator(store, "--token-file", tokens);
            Service second = product.coordinator(store, "--token-file", tokens);
            product.environment().put("LEDGERLINE_COORDINATOR", first.url());
            product.environment().put("LEDGERLINE_TOKEN", "token-that-may-admin");
            product.start(product.command("worker")
                    .redirectErrorStream(true)
                    .redirectOutput(folder.resolve("worker.log").toFile()));
            try (LedgerlineClient writer = LedgerlineClient.builder(second.url())
                            .token("token-that-may-write")
                            .connect();
                    LedgerlineClient admin = LedgerlineClient.builder(first.url())
                            .token("token-that-may-admin")
                            .connect()) {
                new Rows(admin).append("t", List.of(Path.of(rows)), AppendOptions.DEFAULTS);
                assertThatThrownBy(() -> new Rows(writer).erase("t", WHERE, RewriteOptions.DEFAULTS, Duration.ZERO))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.FORBIDDEN);
            }
            product.output("backup", "t", "--to", backups);
            product.environment().put("LEDGERLINE_COORDINATOR", second.url());

            product.environment().put("LEDGERLINE_TOKEN", "token-of-one-team");
            String told = product.output("erase", "t", "--where", WHERE, "--workers-only");

            assertThat(told).contains("Erased 1 row.", "Backups").doesNotContain(first.url());
            assertThat(Traces.in(store, SECRET)).isEmpty();
            assertThat(Traces.in(backups, SECRET)).isNotEmpty();
            assertThat(product.output("backup", "t", "--to", backups, "--drop-earlier"))
                    .contains("Dropped 1 earlier backup.");
            assertThat(Traces.in(backups, SECRET)).isEmpty();

            first.process().destroyForcibly().waitFor();
            assertThat(product.output("erase", "t", "--where", WHERE)).contains("Erased 0 rows.", first.url());
            assertThat(product.output("query", "--format", "csv", "FROM t")).isEqualTo("id,email\n2,b\n");
        }
    }
}
