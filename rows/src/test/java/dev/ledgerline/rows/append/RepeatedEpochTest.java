package dev.ledgerline.rows.append;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.TestCluster;
import dev.ledgerline.server.Coordinator;
import dev.ledgerline.server.CoordinatorConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepeatedEpochTest {
    private static CommitOptions epoch(long number) {
        return CommitOptions.NONE.withEpoch("scanner", number);
    }

    private static AppendReport append(TestCluster cluster, long epoch, int id) {
        return cluster.rows.append(
                "t", List.of(cluster.file("id\n" + id + "\n")), AppendOptions.DEFAULTS.withCommit(epoch(epoch)));
    }

    @Test
    void aCorrectedEpochIsSkippedUntilARestoreHasUndoneTheWrongOne(@TempDir Path folder) {
        try (TestCluster cluster = new TestCluster(folder)) {
            append(cluster, 1, 1);
            append(cluster, 2, 666);
            TableClient table = cluster.client.table("t");
            assertThat(append(cluster, 2, 2).repeated()).isTrue();
            assertThat(table.commitForResult(Actions.of(List.of(DataFile.of("unused", 1)), List.of()), epoch(2)))
                    .isEqualTo(new CommitResult(2, true));

            table.restore(1, CommitOptions.NONE);

            assertThat(append(cluster, 2, 2).repeated()).isFalse();
            assertThat(cluster.select("FROM t ORDER BY id")).containsExactly("(1,)", "(2,)");
        }
    }

    @Test
    void aBatchIsNotSkippedForTheEpochOfAnotherToken(@TempDir Path folder) throws IOException {
        String secret = "-0123456789abcdefghijklmnopqrstuvwxyz";
        Path tokens = Files.writeString(
                folder.resolve("tokens"),
                "admin first%1$s name=first\nappend second%1$s name=second\n".formatted(secret));
        List<Path> rows = List.of(Files.writeString(folder.resolve("rows.csv"), "id\n1\n"));
        CoordinatorConfig config = CoordinatorConfig.of(folder.resolve("store").toString(), folder.resolve("local"))
                .withListen("127.0.0.1:0")
                .withHeapBytes(512L << 20)
                .withTokenFile(tokens);
        try (Coordinator coordinator = Coordinator.start(config);
                LedgerlineClient first = LedgerlineClient.builder(coordinator.url())
                        .token("first" + secret)
                        .connect();
                LedgerlineClient second = LedgerlineClient.builder(coordinator.url())
                        .token("second" + secret)
                        .connect()) {
            new Rows(first).append("t", rows, AppendOptions.DEFAULTS.withCommit(epoch(100)));

            assertThatThrownBy(() -> new Rows(second).append("t", rows, AppendOptions.DEFAULTS.withCommit(epoch(2))))
                    .hasMessageContaining("the token first");
        }
    }
}
