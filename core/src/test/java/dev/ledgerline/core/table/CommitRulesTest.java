package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.verify.Inspector;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CommitRulesTest {
    private final TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION.withCheckpointInterval(5));

    @AfterEach
    void close() {
        fixture.close();
    }

    private long send(Edit edit, CommitOptions options) {
        return TableFixture.commit(fixture.table(), edit, true, options);
    }

    @Test
    void removingAPathThatIsNotLiveIsAConflictThatNamesIt() {
        fixture.commit(Edit.add("a", 1));

        assertRefused(ErrorCode.CONFLICT, () -> send(new Edit(Map.of("c", 1L), Set.of("a", "b")), CommitOptions.NONE))
                .hasMessageContaining("such as b");
        assertThat(fixture.table().describe(At.newest()).version()).isEqualTo(1);
    }

    @Test
    void aCommitThatEndsNoFileChangesDataWhateverItSays() {
        fixture.commit(Edit.add("a", 1));
        fixture.commit(Edit.add("b", 1), false, CommitOptions.NONE);

        assertRefused(
                ErrorCode.CONFLICT,
                () -> send(
                        Edit.add("c", 1), CommitOptions.NONE.withReadVersion(1).withSerializable(true)));
    }

    @Test
    void aCommitThatStatesAReadWaitsForTheMemoryOfItsCheckAndGivesItBack() {
        fixture.commit(fixture.model.randomEdit(fixture.random, 100, 1000));
        CommitOptions read = CommitOptions.NONE.withReadVersion(1);
        Planner planner = fixture.ledger().planner();
        try (Allowance.Share unused = planner.holdSelection(Long.MAX_VALUE)) {
            assertRefused(ErrorCode.BUSY, () -> send(Edit.add("a", 1), read));
            fixture.commit(Edit.add("b", 1));
        }

        fixture.commit(Edit.add("a", 1), true, read);
        assertRefused(ErrorCode.CONFLICT, () -> send(Edit.add("c", 1), read));
        planner.holdSelection(Long.MAX_VALUE).close();
    }

    @Test
    void anExactVersionIsTakenOnceAndNeverLeavesAGap() {
        fixture.commit(Edit.add("a", 1), true, CommitOptions.NONE.withVersion(1));

        assertRefused(ErrorCode.CONFLICT, () -> send(Edit.add("b", 1), CommitOptions.NONE.withVersion(1)));
        assertRefused(ErrorCode.CONFLICT, () -> send(Edit.add("b", 1), CommitOptions.NONE.withVersion(3)));
    }

    @Test
    void aKeyIsHonouredAcrossCheckpointsCompactionAndRestartsUntilItExpires() {
        CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("k");
        fixture.commit(Edit.add("a", 1), true, keyed);
        fixture.commitRandom(60);
        fixture.settle();
        fixture.restart();
        fixture.clock.advance(Duration.ofHours(23));

        assertThat(send(Edit.add("a", 1), keyed)).isEqualTo(1);
        assertRefused(ErrorCode.BAD_REQUEST, () -> send(Edit.add("a", 2), keyed));

        fixture.clock.advance(Duration.ofHours(2));
        fixture.settle();
        assertThat(fixture.table().log().head().peek().layout().keys()).isEmpty();
        fixture.commit(Edit.add("a", 2), true, keyed);
    }

    @Test
    void aHandleServesOneCommitEvenAfterCompactionHasReplacedItsRuns() {
        Change change;
        try (ChangeBuilder builder = fixture.table().newChange()) {
            change = TableFixture.stored(
                    fixture.table().log().storage(), TableFixture.build(builder, Edit.add("a", 1), true));
        }
        Table table = fixture.table();
        CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("k");
        assertRefused(ErrorCode.CONFLICT, () -> table.commit(change, CommitOptions.NONE.withVersion(9)));
        assertThat(table.commit(table.accept(change.toBytes()), keyed)).isEqualTo(1);
        table.checkpoint(true);

        assertThat(table.commit(change, keyed)).isEqualTo(1);
        assertRefused(ErrorCode.BAD_REQUEST, () -> table.commit(change, CommitOptions.NONE))
                .hasMessageContaining("used before");
    }

    @Test
    void anEpochThatWasSeenChangesNothing() {
        fixture.commit(Edit.add("a", 1), true, CommitOptions.NONE.withEpoch("stream", 4));
        fixture.commitRandom(11);
        fixture.restart();

        assertThat(send(Edit.add("b", 1), CommitOptions.NONE.withEpoch("stream", 4)))
                .isEqualTo(12);
        fixture.commit(Edit.add("b", 1), true, CommitOptions.NONE.withEpoch("stream", 5));
    }

    @Test
    void aCommitWithAReadVersionConflictsOnlyWithWhatItRead() {
        long read = fixture.commit(new Edit(Map.of("a", 1L, "b", 2L, "c", 3L), Set.of()));
        CommitOptions readA = CommitOptions.NONE.withReadVersion(read).withWhere("id = 1");
        fixture.commit(Edit.add("late", 1));
        fixture.commit(Edit.add("c", 4));

        assertRefused(ErrorCode.CONFLICT, () -> send(Edit.remove("c"), readA));
        assertRefused(ErrorCode.CONFLICT, () -> send(Edit.remove("b"), readA.withSerializable(true)));
        fixture.commit(Edit.remove("a"), true, readA);
        assertRefused(ErrorCode.CONFLICT, () -> send(Edit.remove("b"), readA));
    }

    @Test
    void actionsParsedForADroppedTableNeverEnterItsSuccessor() {
        fixture.commitRandom(12);
        Table first = fixture.table();
        try (ChangeBuilder old = first.newChange()) {
            old.readJsonLines(new ByteArrayInputStream(Edit.add("a", 1).jsonLines(true)));
            fixture.table().drop();
            assertRefused(ErrorCode.NOT_FOUND, () -> fixture.table().describe(At.newest()));
            assertThat(fixture.ledger().tables()).isEmpty();
            fixture.ledger().create(TableFixture.NAME, TableFixture.DEFINITION.withCheckpointInterval(2));

            assertRefused(ErrorCode.NOT_FOUND, () -> first.commit(old.finish(), CommitOptions.NONE));
        }
        for (int version = 1; version <= 3; version++) {
            assertThat(send(Edit.add("new", version), CommitOptions.NONE)).isEqualTo(version);
        }
        fixture.settle();
        fixture.restart();
        assertThat(fixture.filesAt(0)).isEmpty();
        assertThat(fixture.filesAt(1)).isEqualTo(Map.of("new", 1L));
        assertThat(fixture.filesAt(3)).isEqualTo(Map.of("new", 3L));
    }

    @Test
    void historyAndTimestampsAgree() {
        for (int i = 1; i <= 20; i++) {
            fixture.clock.advance(Duration.ofSeconds(i));
            fixture.commit(Edit.add("a", i), true, CommitOptions.NONE.withAuthor("writer " + i));
            fixture.settle();
        }
        List<CommitInfo> history = fixture.table().history(Long.MAX_VALUE, 100);

        assertThat(history).hasSize(21).first().extracting(CommitInfo::author).isEqualTo("writer 20");
        for (CommitInfo commit : history) {
            assertThat(fixture.table()
                            .describe(At.timestamp(commit.time().plusMillis(999)))
                            .version())
                    .isEqualTo(commit.version());
            assertThat(fixture.table().commitAt(commit.version()).info()).isEqualTo(commit);
        }
        assertRefused(ErrorCode.NOT_FOUND, () -> fixture.table().describe(At.timestamp(Instant.EPOCH)));
    }

    @Test
    void everyStoredObjectCanBeInspected() {
        fixture.commitRandom(12);
        Merges merges = fixture.table().merges();
        merges.putResult(merges.open(MergeRequest.of(null, 1)).id(), 0, Change.EMPTY);

        Store log = fixture.table().log().storage().store();
        log.create("iceberg/empty-deletes.avro", ByteBuffer.allocate(3));
        log.create("iceberg/1.metadata.json", ByteBuffer.wrap(Json.toBytes(Map.of("format-version", 2))));

        StringBuilder text = new StringBuilder();
        log.list("", "", Integer.MAX_VALUE).forEach(name -> Inspector.describe(log, name, 3, text::append));
        assertThat(text)
                .contains("SLOT", "ROOT", "MERGE_PLAN", "TASK_RESULT", "\"Commit\"", "bytes inline", ".parquet")
                .contains("Iceberg's format, 3 bytes", "format-version");
    }
}
