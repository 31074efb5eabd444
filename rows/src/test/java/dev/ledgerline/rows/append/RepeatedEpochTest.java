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
    void aCorrectedEpochIsRefusedUntilARestoreHasUndoneTheWrongOne(@TempDir Path folder) {
        try (TestCluster cluster = new TestCluster(folder)) {
            append(cluster, 1, 1);
            append(cluster, 2, 666);
            TableClient table = cluster.client.table("t");
            assertThatThrownBy(() -> append(cluster, 2, 2)).hasMessageContaining("got other rows under the epoch 2");
            assertThat(table.commitForResult(Actions.of(List.of(DataFile.of("unused", 1)), List.of()), epoch(2)))
                    .isEqualTo(new CommitResult(2, true));

            table.restore(1, CommitOptions.NONE);

            assertThat(append(cluster, 2, 2).repeated()).isFalse();
            assertThat(append(cluster, 2, 2).repeated()).isTrue();
            assertThat(cluster.select("FROM t ORDER BY id")).containsExactly("(1,)", "(2,)");
        }
    }

    @Test
    void onlyABatchThatTheTableHasIsSkipped(@TempDir Path folder) {
        try (TestCluster cluster = new TestCluster(folder)) {
            for (int epoch = 2; epoch <= 12; epoch += 2) {
                append(cluster, epoch, epoch);
                cluster.append("t", "id\n0\n");
            }
            for (int number = 1; number <= 12; number++) {
                int epoch = number;
                assertThatThrownBy(() -> append(cluster, epoch, 99))
                        .hasMessageContaining(epoch % 2 == 0 ? "other rows" : "without it")
                        .hasMessageContaining("above 12");
                if (epoch % 2 == 0) {
                    assertThat(append(cluster, epoch, epoch).repeated()).isTrue();
                }
            }
            cluster.expireAllButTheNewestVersion("t");
            assertThat(append(cluster, 2, 2).repeated()).isTrue();
        }
    }

    @Test
    void aRepeatMayBeSavedAnewOrRegistered(@TempDir Path folder) {
        try (TestCluster cluster = new TestCluster(folder)) {
            AppendOptions once = AppendOptions.DEFAULTS.withCommit(epoch(1));
            cluster.rows.append("t", List.of(cluster.file("id,x\n1,NaN\n2,\n2,\n3,0.5\n")), once);
            String same = "FROM (VALUES (2::BIGINT, NULL), (3, 0.5), (1, 'nan'::DOUBLE), (2, NULL)) v(id, x)";
            List<String> other = List.of(cluster.putParquet("t", "b.parquet", "SELECT DISTINCT * " + same));

            for (Path repeat :
                    List.of(cluster.file("x,id\r\n,2\r\n0.50,3\r\n,2\r\nNaN,1\r\n"), folder.resolve("deleted.csv"))) {
                assertThat(cluster.rows.append("t", List.of(repeat), once).repeated())
                        .isTrue();
            }
            assertThat(cluster.rows
                            .register("t", List.of(cluster.putParquet("t", "a.parquet", same)), once)
                            .repeated())
                    .isTrue();
            assertThatThrownBy(() -> cluster.rows.register("t", other, once)).hasMessageContaining("other rows");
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
