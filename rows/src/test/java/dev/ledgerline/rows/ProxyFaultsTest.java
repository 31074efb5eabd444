package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.command.Product;
import dev.ledgerline.rows.Proxy.Answer;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that a proxy makes of an answer leads a command to delete a committed file. */
class ProxyFaultsTest {
    private static final Duration RETRY_FOR = Duration.ofSeconds(3);

    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void twoFiles(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        cluster.client.create("t", Schemas.table("id long; bay long", "bay"));
        cluster.append("t", "id,bay\n1,1\n2,1\n3,2\n4,2\n");
    }

    @Test
    void aListOfACommitThatIsCutBetweenLinesCostsNoFile() throws IOException {
        try (Proxy proxy = new Proxy(cluster, RETRY_FOR, call -> {
            Answer whole = call.forward();
            String body = whole.body();
            return call.is("GET", ".*/commits/.*")
                    ? new Answer(200, whole.contentType(), body.substring(0, body.indexOf('\n') + 1))
                    : whole;
        })) {
            new Rows(proxy.client).delete("t", "id IN (1, 3)", RewriteOptions.DEFAULTS);
        }

        assertThat(cluster.select("SELECT id FROM t")).containsExactly("(2,)", "(4,)");
    }

    @Test
    void aCommandInDoubtGivesAdviceThatItCanFollow(@TempDir Path folder) throws IOException {
        try (Proxy proxy =
                        new Proxy(cluster, RETRY_FOR, call -> call.is("POST", ".*/commits") ? null : call.forward());
                Product product = Product.in(folder)) {
            String file = cluster.file("id,bay\n5,3\n").toString();
            Product.Result result = product.run("append", "t", file, "--retry-for=5s", "--coordinator", proxy.url);

            assertThat(result.status()).isEqualTo(6);
            assertThat(result.err()).contains("ledgerline history t", "--epoch").doesNotContain("idempotency");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 404, 409})
    void aStatusOfTheProxyAfterALandedCommitCostsNoFile(int status) throws IOException {
        try (Proxy proxy = new Proxy(cluster, RETRY_FOR, call -> {
            Answer real = call.forward();
            return call.is("POST", ".*/commits") ? Answer.ofItsOwn(status) : real;
        })) {
            assertThat(catchThrowable(() -> new Rows(proxy.client)
                            .append("t", List.of(cluster.file("id,bay\n5,3\n")), AppendOptions.DEFAULTS)))
                    .isNotNull();
        }

        assertThat(cluster.select("SELECT id FROM t WHERE bay = 3")).containsExactly("(5,)");
    }
}
