package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.rows.append.AppendOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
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
    private final AtomicBoolean lostAReply = new AtomicBoolean();
    private TestCluster cluster;
    private Proxy proxy;
    private LedgerlineClient writer;

    @BeforeEach
    void twoFiles(@TempDir Path folder) throws IOException {
        cluster = new TestCluster(folder);
        cluster.append("t", "id\n1\n");
        cluster.append("t", "id\n2\n");
        proxy = new Proxy(cluster, Duration.ofMinutes(1), call -> {
            if (call.is("POST", ".*/commits") && !lostAReply.getAndSet(true)) {
                call.withoutKey().forward();
                return null;
            }
            return call.forward();
        });
        writer = proxy.client;
    }

    @AfterEach
    void stop() {
        proxy.close();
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
}
