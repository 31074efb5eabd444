package dev.ledgerline.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import io.trino.Session;
import io.trino.testing.StandaloneQueryRunner;
import io.trino.testing.TransactionBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What a query reads, and at which version. */
@ExtendWith(Cluster.Shared.class)
record ScansIT(Cluster cluster) {
    @Test
    void filtersOpenNoFileThatTheLogRulesOut() throws IOException {
        cluster.create("pruned", "id long, day date", "day");
        cluster.append("pruned", "{\"id\":1,\"day\":\"2026-12-01\"}\n{\"id\":900000,\"day\":\"2026-12-02\"}");
        Files.delete(cluster.filesOf("pruned", "id = 900000").getFirst());
        String many = IntStream.range(0, 6000)
                .mapToObj(i -> Integer.toString(2 * i + 1))
                .collect(Collectors.joining(","));

        for (String filter : List.of("id < 5", "day = DATE '2026-12-01'", "id IN (" + many + ")")) {
            assertThat(cluster.rows("SELECT id FROM pruned WHERE " + filter)).containsExactly("[1]");
        }
        assertThatThrownBy(() -> cluster.rows("TABLE pruned")).hasMessageContaining("missing");
    }

    @Test
    void aJoinFindsAllItsMatches() throws IOException {
        cluster.create("joined", "id long, next long", "id");
        cluster.append("joined", "{\"id\":1,\"next\":2}\n{\"id\":2,\"next\":null}\n{\"id\":null,\"next\":7}");
        assertThat(cluster.rows("SELECT a.id, b.id FROM joined a JOIN joined b ON a.id = b.next"))
                .containsExactly("[2, 1]");
        assertThat(cluster.rows("SELECT a.id, b.id FROM joined a JOIN joined b ON a.id IS NOT DISTINCT FROM b.next"))
                .containsExactlyInAnyOrder("[2, 1]", "[null, 2]");
        assertThat(
                        cluster.rows(
                                "SELECT a.id FROM (SELECT id, count(*) n FROM joined GROUP BY id) a JOIN joined b ON a.n = b.id"))
                .containsExactlyInAnyOrder("[1]", "[2]", "[null]");
    }

    @Test
    void countsOpenOnlyTheFilesThatTheLogHasNotCounted() throws IOException {
        TableClient table = cluster.create("counted", "x long, part integer", "part");
        assertThat(cluster.rows("SELECT count(*) FROM counted")).containsExactly("[0]");
        table.commit(Actions.of(
                Stream.of("1", "+01", "2", "")
                        .map(part -> DataFile.of("absent" + part, 100)
                                .withPartitionValues(Map.of("part", part))
                                .withStats("{\"numRecords\":5000000000}"))
                        .toList(),
                List.of()));
        Cluster.commit(table, cluster.fixture("gzip.parquet"), "uncounted", Map.of("part", "2"));

        assertThat(cluster.rows("SELECT count(*), count(1) FROM counted"))
                .containsExactly("[20000001000, 20000001000]");
        assertThat(cluster.rows("SELECT count(*) FROM counted WHERE part <> 1")).containsExactly("[5000001000]");
        assertThat(cluster.rows("SELECT count(*) FROM counted WHERE part > 2")).containsExactly("[0]");
        assertThat(cluster.rows("SELECT part, count(*) FROM counted GROUP BY part"))
                .containsExactlyInAnyOrder("[1, 10000000000]", "[2, 5000001000]", "[null, 5000000000]");
        assertThat(cluster.rows("SELECT part FROM counted GROUP BY part HAVING count(*) > 6000000000"))
                .containsExactly("[1]");
        assertThat(cluster.rows("SELECT count(*) FROM (SELECT DISTINCT part FROM counted)"))
                .containsExactly("[3]");
    }

    @Test
    void manyFilesShareASplitAndEachIsReadOnce() throws IOException {
        TableClient table = cluster.create("many", "x long, n long", "n");
        Path folder = Files.createDirectories(Path.of(table.describe().location()));
        List<DataFile> files = new ArrayList<>();
        for (int n = 0; n < 3000; n++) {
            Path link = Files.createLink(folder.resolve("f" + n), cluster.fixture("zstd.parquet"));
            files.add(DataFile.of("f" + n, Files.size(link)).withPartitionValues(Map.of("n", Integer.toString(n))));
        }
        table.commit(Actions.of(files, List.of()));

        assertThat(cluster.rows("SELECT count(DISTINCT n), sum(x) FROM many")).containsExactly("[3000, 1498500000]");
        assertThat(cluster.rows("SELECT count(*) FROM many")).containsExactly("[3000000]");
        assertThat(cluster.rows("SELECT x FROM many LIMIT 5")).hasSize(5);
        assertThat(cluster.statsOf("SELECT sum(x) FROM many").getTotalDrivers()).isBetween(10, 100);
    }

    @Test
    void aLargeFileIsSharedAmongSplitsAndEachRowIsReadOnce() throws IOException {
        cluster.tableOf("large", "x long");
        Cluster.commit(cluster.client.table("large"), cluster.fixture("gzip.parquet"), "small", Map.of());
        String sql = "SELECT count(x), sum(x) FROM large";
        assertThat(cluster.rows(sql)).containsExactly("[20001000, 199999990499500]");
        assertThat(cluster.statsOf(sql).getOperatorSummaries())
                .anyMatch(step -> step.getOperatorType().contains("Scan") && step.getTotalDrivers() >= 3);
    }

    @Test
    void earlierVersionsHaveTheirOwnRowsAndColumns() throws IOException {
        TableClient table = cluster.create("Travel", "id long");
        cluster.append("Travel", "{\"id\":1}");
        Instant first = table.describe().time();
        cluster.product.output("alter", "Travel", "--add-column", "note string");
        cluster.append("Travel", "{\"id\":2,\"note\":\"b\"}");
        String instant = "from_iso8601_timestamp_nanos('" + first + "')";
        String local = "CAST(at_timezone(" + instant + ", current_timezone()) AS timestamp";

        assertThat(cluster.rows("TABLE travel")).containsExactlyInAnyOrder("[1, null]", "[2, b]");
        assertThat(cluster.rows("SELECT * FROM travel FOR VERSION AS OF 1")).containsExactly("[1]");
        assertThat(cluster.rows("SELECT count(*) FROM travel FOR VERSION AS OF 2"))
                .containsExactly("[1]");
        for (String time : List.of(
                instant, "CAST(" + instant + " AS timestamp(3) with time zone)", local + "(6))", local + "(9))")) {
            assertThat(cluster.rows("SELECT * FROM travel FOR TIMESTAMP AS OF " + time))
                    .as(time)
                    .containsExactly("[1]");
        }
        assertThatThrownBy(() -> cluster.rows("SELECT * FROM travel FOR VERSION AS OF 99"))
                .hasMessageContaining("99");
        table.alter(TableChange.ofTag("Q4", 1L));
        assertThat(cluster.rows("SELECT * FROM travel FOR VERSION AS OF 'Q4'")).containsExactly("[1]");
        assertThatThrownBy(() -> cluster.rows("SELECT * FROM travel FOR VERSION AS OF 0.1"))
                .hasMessageContaining("whole number");
        assertThatThrownBy(() -> cluster.rows("SELECT * FROM travel FOR TIMESTAMP AS OF DATE '2001-06-01'"))
                .hasMessageContaining("2001");
    }

    @Test
    void filesKeepTheirMeaningWhenColumnsAreRenamedDroppedAndWidened() throws IOException {
        TableClient table = cluster.create(
                "altered", "a long, b long, n byte, note string, box " + Cluster.struct("width", "long"));
        cluster.append("altered", "{'a':1,'b':20,'n':3,'note':'old','box':{'width':4}}".replace('\'', '"'));
        cluster.product.output(
                "alter",
                "altered",
                "--rename-column=a:b,b:a,box.width:span",
                "--drop-column=note",
                "--widen-column=n long");
        cluster.product.output("alter", "altered", "--add-column=note string, box.width long");

        assertThat(
                        cluster.rows(
                                "SELECT a, b, n, note, box.span, box.width FROM altered WHERE a = 20 AND n = 3 AND note IS NULL"))
                .containsExactly("[20, 1, 3, null, 4, null]");
        assertThat(cluster.rows("SELECT a, note, box.width FROM altered FOR VERSION AS OF 1 WHERE a = 1"))
                .containsExactly("[1, old, 4]");

        cluster.product.output("alter", "altered", "--rename-column=n:x");
        Cluster.commit(table, cluster.fixture("gzip.parquet"), "misnamed", Map.of());
        assertThatThrownBy(() -> cluster.rows("SELECT x FROM altered"))
                .hasMessageContainingAll("misnamed", "hold as 'n'");
    }

    @Test
    void aTransactionStaysWithOneVersionOfOneTable() throws IOException {
        cluster.append("held", "{\"id\":1}");
        TableClient table = cluster.client.table("held");
        TableDefinition definition = table.describe().definition();
        inTransaction(session -> {
            assertThat(cluster.trino.execute(session, "TABLE held").getRowCount())
                    .isOne();
            table.restore(0, CommitOptions.NONE);
            assertThat(cluster.trino.execute(session, "TABLE held").getRowCount())
                    .isOne();
        });
        assertThatThrownBy(() -> inTransaction(session -> {
                    assertThat(cluster.trino.execute(session, "TABLE held").getRowCount())
                            .isZero();
                    table.drop();
                    cluster.client.create("held", definition);
                    cluster.trino.execute(session, "TABLE held");
                }))
                .hasMessageContaining("dropped");
    }

    private void inTransaction(Consumer<Session> queries) {
        StandaloneQueryRunner trino = cluster.trino;
        TransactionBuilder.transaction(
                        trino.getTransactionManager(),
                        trino.getPlannerContext().getMetadata(),
                        trino.getAccessControl())
                .execute(trino.getDefaultSession(), queries);
    }
}
