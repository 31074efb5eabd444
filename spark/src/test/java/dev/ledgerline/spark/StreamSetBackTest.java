package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream whose checkpoint is put back from a backup fails, and loses and doubles no row. */
class StreamSetBackTest extends OnSpark {
    @TempDir
    private Path folder;

    private String table = "";

    @ParameterizedTest(name = "by {0}")
    @ValueSource(ints = {1, 2})
    void itFailsAtEveryStartUntilTheTableIsSetBackToo(int batches) throws Exception {
        start("back" + batches);
        for (int id = 2; id < 2 + batches; id++) {
            deliver(id, "true");
        }
        setBack();

        assertThatThrownBy(() -> deliver(9, "true")).hasStackTraceContaining("was set back");
        assertThatThrownBy(() -> run("true")).hasStackTraceContaining("was set back");
        assertThat(ids()).hasSize(1 + batches);
        assertThat(filesOnDisk(table)).isEqualTo(1 + batches);

        client.table(table).restore(1, CommitOptions.NONE);
        run("true");
        assertThat(ids()).isEqualTo(batches == 1 ? List.of(1L, 2L, 9L) : List.of(1L, 2L, 3L, 9L));
    }

    @Test
    void aBatchWithoutRowsDoesNotSlipPast() throws Exception {
        start("backempty");
        deliver(2, "true");
        setBack();

        assertThatThrownBy(() -> run("id > 100")).hasStackTraceContaining("was set back");
    }

    @Test
    void aBatchOfAReleaseWithoutFingerprintsIsSkippedOnlyIfItIsReplayed() throws Exception {
        start("backolder");
        deliver(2, "true");
        leaveSecondBatchUnfinishedAfterAnOlderCommitOf("id = 2");
        run("true");
        assertThat(ids()).containsExactly(1L, 2L);

        setBack();
        assertThatThrownBy(() -> deliver(9, "true")).hasStackTraceContaining("was set back");
        dateAnySecondBatchByASlowClock();
        assertThatThrownBy(() -> run("true")).hasStackTraceContaining("was set back");
    }

    @Test
    void norIsOneThatSuchAReleaseCutByASlowClockAfterASetBack() throws Exception {
        start("backslow");
        deliver(2, "true");
        leaveSecondBatchUnfinishedAfterAnOlderCommitOf("id = 1");
        dateAnySecondBatchByASlowClock();

        assertThatThrownBy(() -> run("true")).hasStackTraceContaining("other rows");
        assertThat(filesOnDisk(table)).isEqualTo(2);

        client.table(table).restore(1, CommitOptions.NONE);
        run("true");
        assertThat(ids()).containsExactly(1L, 2L);
    }

    @Test
    void suchAReplayIsKnownByItsRowsWhateverHasBeenCommittedSince() throws Exception {
        start("backbusy");
        deliver(2, "true");
        leaveSecondBatchUnfinishedAfterAnOlderCommitOf("id = 2");
        sql("INSERT INTO ledger.backbusy VALUES (7)");
        sql("DELETE FROM ledger.backbusy WHERE id = 2");

        run("true");
        deliver(3, "true");

        assertThat(ids()).containsExactly(1L, 3L, 7L);
    }

    @Test
    void suchAReplayThatGivesOtherRowsGoesOnOnceItIsMarkedAsDone() throws Exception {
        start("backvaried");
        deliver(2, "true");
        leaveSecondBatchUnfinishedAfterAnOlderCommitOf("id = 2");
        assertThatThrownBy(() -> run("id > 100")).hasStackTraceContaining("to commits/1");

        Files.copy(folder.resolve("checkpoint/commits/0"), folder.resolve("checkpoint/commits/1"));
        deliver(3, "true");

        assertThat(ids()).containsExactly(1L, 2L, 3L);
    }

    private void leaveSecondBatchUnfinishedAfterAnOlderCommitOf(String files) throws Exception {
        TableClient older = client.table(table);
        String app = older.describe().epochs().keySet().iterator().next();
        List<DataFile> second =
                older.plan(PlanRequest.where(files).withStats(true)).toList();
        older.restore(1, CommitOptions.NONE);
        older.commit(Actions.of(second, List.of()), CommitOptions.NONE.withEpoch(app, 1));
        Files.delete(folder.resolve("checkpoint/commits/1"));
        Files.delete(folder.resolve("checkpoint/commits/.1.crc"));
    }

    private void dateAnySecondBatchByASlowClock() throws Exception {
        Path offsets = folder.resolve("checkpoint/offsets/1");
        if (Files.deleteIfExists(offsets.resolveSibling(".1.crc"))) {
            long millis = client.table(table).describe(At.version(1)).time().toEpochMilli();
            Files.writeString(
                    offsets, Files.readString(offsets).replaceFirst("(?<=batchTimestampMs\":)\\d+", "" + millis));
        }
    }

    private void start(String name) throws Exception {
        table = name;
        sql("CREATE TABLE ledger." + table + " (id BIGINT)");
        Files.createDirectory(folder.resolve("in"));
        deliver(1, "true");
        FileUtils.copyDirectory(file("checkpoint"), file("backup"));
    }

    private void setBack() throws Exception {
        FileUtils.deleteDirectory(file("checkpoint"));
        FileUtils.copyDirectory(file("backup"), file("checkpoint"));
    }

    private void deliver(int id, String filter) throws Exception {
        Files.writeString(folder.resolve("in/" + id + ".csv"), id + "\n");
        run(filter);
    }

    private void run(String filter) throws Exception {
        spark.readStream()
                .schema("id BIGINT")
                .csv(file("in").toString())
                .where(filter)
                .writeStream()
                .option("checkpointLocation", file("checkpoint").toString())
                .trigger(Trigger.AvailableNow())
                .toTable("ledger." + table)
                .awaitTermination();
    }

    private List<Long> ids() {
        return spark.table("ledger." + table).orderBy("id").as(Encoders.LONG()).collectAsList();
    }

    private File file(String name) {
        return folder.resolve(name).toFile();
    }
}
