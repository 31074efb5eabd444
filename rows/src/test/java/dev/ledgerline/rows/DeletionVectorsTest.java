package dev.ledgerline.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.PlanFormat;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.rewrite.Assignment;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** The table starts with one file, whose row n has the id n. */
class DeletionVectorsTest {
    private static final int ROWS = 200_000;

    @AutoClose
    private TestCluster cluster;

    private TableClient plain;
    private TableClient table;
    private DataFile file;

    @BeforeEach
    void createTheTable(@TempDir Path folder) {
        cluster = new TestCluster(folder);
        plain = cluster.client.create(
                "t", Schemas.table("id long; n long").withProperties(Map.of(TableProperties.DELETION_VECTORS, "true")));
        table = plain.withDeletionVectors();
        String stored = cluster.putParquet(
                "t", "a.parquet", "SELECT range AS id, 0::BIGINT AS n FROM range(" + ROWS + ") ORDER BY id");
        cluster.rows.register("t", List.of(stored), AppendOptions.DEFAULTS);
        file = table.plan(PlanRequest.ALL.withStats(true)).toList().get(0);
    }

    @Test
    void changesWriteOnlyTheirRowsAndAnswersFromTheLogLeaveTheOldOnesOut() {
        delete("id < 100 OR id = 199999");
        cluster.rows.update(
                "t", List.of(Assignment.parse("id = id + 1")), "id IN (100, 131071)", RewriteOptions.DEFAULTS);

        assertThat(files()).extracting(DataFile::deletedRows).containsExactlyInAnyOrder(103L, 0L);
        assertThat(cluster.select("SELECT count(*), 0 FROM t")).containsExactly("(199899, 0)");
        assertThat(cluster.select("SELECT min(id), max(id) FROM t")).containsExactly("(101, 199998)");
        assertThat(cluster.select("SELECT id, count(*) FROM t WHERE id IN (63, 100, 101, 131071, 131072) GROUP BY id"))
                .containsExactly("(101, 2)", "(131072, 2)");
    }

    @Test
    void aFileThatLosesMostOfItsRowsIsRewritten() {
        delete("id = 1");
        delete("id % 3 <> 1");

        assertThat(files()).singleElement().matches(rest -> rest.deletionVector() == null);
        assertThat(cluster.select("SELECT count(id), min(id) FROM t")).containsExactly("(66666, 4)");
    }

    @Test
    void readersAndWritersThatDoNotKnowVectorsAreRefused() {
        delete("id = 7");

        assertThatThrownBy(() -> plain.plan(PlanRequest.ALL)).hasMessageContaining("deletion vectors");
        turnOff();
        for (PlanFormat format : PlanFormat.values()) {
            assertThatThrownBy(() -> plain.planBytes(PlanRequest.ALL, format)).hasMessageContaining("deletion vectors");
        }
        assertThatThrownBy(() -> plain.copyChanges(0, null, Duration.ZERO, OutputStream.nullOutputStream()))
                .hasMessageContaining("deletion vectors");
        assertThatThrownBy(() -> plain.commit(Actions.of(List.of(), List.of(file.path()))))
                .hasMessageContaining("deletion vector");
        assertThatThrownBy(() -> plain.commit(Actions.of(List.of(file), List.of())))
                .hasMessageContaining("deletion vector");

        cluster.rows.optimize("t", null, 1024, null);
        assertThat(plain.plan(PlanRequest.ALL).toList()).isNotEmpty();
        assertThat(cluster.select("SELECT count(id), count(*) FILTER (id = 7) FROM t"))
                .containsExactly("(199999, 0)");
    }

    @Test
    void vectorsOfDifferentRowsAreJoinedAndThoseOfOneRowConflict() {
        CommitOptions byRow = CommitOptions.NONE.withReadVersion(1).withByRow(true);
        table.commit(marking(1, 2), byRow);
        table.checkpoint(true);
        long joined = table.commit(marking(3), byRow.withIdempotencyKey("k"));

        assertThat(table.commit(marking(3), byRow.withIdempotencyKey("k"))).isEqualTo(joined);
        assertThatThrownBy(() -> table.commit(marking(1, 2, 3), byRow))
                .hasMessageContaining("a later commit has deleted");
        assertThatThrownBy(() -> table.commit(marking(4), byRow.withByRow(false)))
                .hasMessageContaining("out of date");
        assertThatThrownBy(() -> table.commit(marking(4))).hasMessageContaining("bring back");
        assertThatThrownBy(() -> table.commit(Actions.of(List.of(file), List.of()), byRow))
                .hasMessageContaining("bring back");
        assertThatThrownBy(() -> table.commit(Actions.of(List.of(), List.of(file.path())), byRow))
                .hasMessageContaining("out of date");
        assertThat(DeletedRows.of(files().get(0).deletionVector()).toArray()).containsExactly(1, 2, 3);

        cluster.rows.optimize("t", null, null);
        assertThatThrownBy(() -> table.commit(marking(4), byRow)).hasMessageContaining("rearranged");
    }

    @Test
    void aCommandThatIsOvertakenInOtherRowsOfItsFileRunsOnce() throws IOException {
        AtomicInteger commits = new AtomicInteger();
        try (Proxy proxy = new Proxy(cluster, Duration.ofMinutes(1), call -> {
            if (call.is("POST", ".*/commit") && commits.incrementAndGet() == 1) {
                upsert(cluster.rows, "5,1");
            }
            return call.forward();
        })) {
            upsert(new Rows(proxy.client), "6,2");
        }

        assertThat(commits).hasValue(1);
        assertThat(cluster.select("FROM t WHERE id IN (5, 6)")).containsExactly("(5, 1)", "(6, 2)");
    }

    @Test
    void packingThatIsOvertakenKeepsItsSortedFileAndMarksTheRowsThere() throws IOException {
        table.alter(new TableChange(null, null, Map.of("clusterBy", "id")));
        cluster.append("t", "id,n\n-1,0\n-2,0\n-3,0\n");
        cluster.append("t", "id,n\n-4,0\n");
        List<String> storedFirst = new ArrayList<>();
        try (Proxy proxy = new Proxy(cluster, Duration.ofMinutes(1), call -> {
            if (call.is("POST", ".*/commits") && storedFirst.isEmpty()) {
                storedFirst.addAll(cluster.storedPaths("t"));
                delete("id IN (-4, -1, 150000)");
            }
            return call.forward();
        })) {
            new Rows(proxy.client).optimize("t", null, null);
        }

        assertThat(cluster.livePaths("t")).hasSize(1).isSubsetOf(storedFirst);
        assertThat(DeletedRows.of(files().get(0).deletionVector()).toArray()).containsExactly(0, 3, 150_004);
        assertThat(cluster.select("FROM t WHERE id < 0 OR id = 150000")).containsExactly("(-2, 0)", "(-3, 0)");
    }

    @Test
    void longVectorsSurviveCheckpointsAndComeWholeInPlansAndFeeds() {
        table.alter(new TableChange(List.of(), null, Map.of("requireFiles", "false")));
        Random random = new Random(1);
        Map<String, DeletionVector> expected = new HashMap<>();
        for (int commit = 0; commit < 2; commit++) {
            List<DataFile> adds = new ArrayList<>();
            for (int i = 0; i < 40_000; i++) {
                DataFile add = DataFile.of("f" + (i < 20_000 ? "" : commit) + "-" + i + "-" + commit, 1)
                        .withStats("{\"numRecords\":9000000}");
                if (random.nextInt(400) == 0 || i / 40 == 300) {
                    add = add.withDeletionVector(DeletedRows.toVector(
                            RoaringBitmap.bitmapOfUnordered(random.ints(1 + random.nextInt(30_000), 0, 9_000_000)
                                    .toArray())));
                    expected.put(add.path(), add.deletionVector());
                }
                adds.add(add);
            }
            table.commit(Actions.of(adds, List.of()));
        }
        table.checkpoint(true);

        ByteArrayOutputStream feed = new ByteArrayOutputStream();
        table.copyChanges(0, null, Duration.ZERO, feed);
        for (List<DataFile> listed : List.of(
                files(),
                table.plan(PlanRequest.ALL.withStats(true)).toList(),
                DataFile.parse(new ByteArrayInputStream(feed.toByteArray())))) {
            assertThat(listed)
                    .hasSize(80_001)
                    .allMatch(one -> Objects.equals(one.deletionVector(), expected.get(one.path())));
        }
        assertThat(table.verify().problems()).isEmpty();
    }

    @Test
    void aMalformedVectorIsRefused() {
        DeletionVector sound = DeletedRows.toVector(RoaringBitmap.bitmapOf(5, 9));
        byte[] unordered = sound.bytes();
        unordered[unordered.length - 2] = 1;
        for (DeletionVector vector : List.of(
                DeletedRows.toVector(RoaringBitmap.bitmapOf(ROWS)),
                DeletionVector.of(sound.bytes(), 3),
                DeletionVector.of(unordered, 2),
                DeletionVector.of(Arrays.copyOf(sound.bytes(), 24), 2),
                new DeletionVector("u", sound.pathOrInlineDv(), sound.sizeInBytes(), 2),
                new DeletionVector("i", "~~~~~", 4, 1))) {
            assertThatThrownBy(() -> table.commit(Actions.of(List.of(file.withDeletionVector(vector)), List.of())))
                    .hasMessageContainingAll("line 1", "deletionVector");
        }
    }

    private void upsert(Rows rows, String row) {
        rows.merge("t", cluster.file("id,n\n" + row), List.of("id"), TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);
    }

    private Actions marking(int... rows) {
        return Actions.of(
                List.of(file.withDeletionVector(DeletedRows.toVector(RoaringBitmap.bitmapOf(rows)))), List.of());
    }

    private void turnOff() {
        table.alter(new TableChange(null, null, Collections.singletonMap(TableProperties.DELETION_VECTORS, null)));
    }

    private void delete(String where) {
        cluster.rows.delete("t", where, RewriteOptions.DEFAULTS);
    }

    private List<DataFile> files() {
        return table.plan(PlanRequest.ALL).toList();
    }
}
