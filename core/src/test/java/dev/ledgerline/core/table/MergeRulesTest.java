package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.CommitResult;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.table.Model.Edit;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MergeRulesTest {
    private static final String PLANNED = "id BETWEEN 1000001 AND 1000002";
    private static final Edit REWRITE = new Edit(Map.of("a2", 1_000_001L), Set.of("a"));

    private final TableFixture fixture = new TableFixture(1, TableFixture.DEFINITION.withCheckpointInterval(5));

    @BeforeEach
    void fill() {
        fixture.commit(new Edit(Map.of("a", 1_000_001L, "b", 1_000_002L, "other", 2_000_000L), Set.of()));
    }

    @AfterEach
    void close() {
        fixture.close();
    }

    private Merges merges() {
        return fixture.table().merges();
    }

    private void handIn(String id, int task, Edit edit) {
        try (ChangeBuilder result = merges().newResult(id)) {
            result.readJsonLines(new ByteArrayInputStream(edit.jsonLines(true)));
            merges().putResult(id, task, result.finish());
        }
    }

    @Test
    void anOpeningRepeatedWithItsKeyGivesTheSameMerge() {
        MergeRequest request = MergeRequest.of(PLANNED, 1);
        MergeInfo first = merges().open(request, "key");
        fixture.commit(Edit.add("later", 1_000_001));

        assertThat(merges().open(request, "key")).isEqualTo(first);
        assertThat(merges().list()).hasSize(1);
        merges().open(request, "another key");
        assertRefused(ErrorCode.BAD_REQUEST, () -> merges().open(MergeRequest.of("id = 2000000", 1), "key"));
        assertThat(merges().list()).hasSize(2);
    }

    private String readyToCommit(MergeRequest request) {
        String id = merges().open(request).id();
        handIn(id, 0, REWRITE);
        return id;
    }

    /** Moves every row into other runs and loses all that the process knew. */
    private void churn() {
        fixture.commitRandom(50);
        fixture.settle();
        fixture.restart();
    }

    private void assertCommits(String id) {
        churn();
        assertThat(merges().commit(id)).isEqualTo(fixture.model.apply(REWRITE));
        fixture.assertVersionsFrom(fixture.model.version());
    }

    private void assertConflicts(String id) {
        churn();
        assertRefused(ErrorCode.CONFLICT, () -> merges().commit(id));
    }

    @Test
    void tasksAreDisjointAndCoverThePlanWhateverHappensLater() {
        fixture.commitRandom(40);
        Map<String, Long> planned = fixture.model.newest();
        MergeInfo merge = merges().open(MergeRequest.of(null, 7));
        Map<String, Long> seen = new HashMap<>();
        for (int k = 0; k < merge.tasks(); k++) {
            churn();
            MergeTask task = merges().task(merge.id(), k);
            TableFixture.plan(
                            fixture.ledger(), task.view(), Condition.parse(task.where(), task.columns()), task.range())
                    .forEach((path, size) -> assertThat(seen.put(path, size)).isNull());
        }
        assertThat(seen).isEqualTo(planned).hasSize((int) merge.files());
    }

    @Test
    void theFirstResultCountsAndARepeatedCommitGivesTheSameVersion() {
        String id = readyToCommit(MergeRequest.of(PLANNED, 2));
        assertRefused(ErrorCode.CONFLICT, () -> merges().commit(id, CommitOptions.NONE.withIdempotencyKey("early")));
        assertThat(merges().get(id).missingTasks()).containsExactly(1);
        handIn(id, 1, new Edit(Map.of(), Set.of()));
        handIn(id, 0, Edit.remove("b"));

        assertCommits(id);
        long version = fixture.model.version();
        churn();
        assertThat(merges().commit(id)).isEqualTo(version);
        assertRefused(ErrorCode.CONFLICT, () -> merges().abandon(id));
    }

    @Test
    void aMergeWhoseEpochIsSkippedEndsAndNeverTakesEffect() {
        String first = readyToCommit(MergeRequest.of(PLANNED, 1));
        String second = readyToCommit(MergeRequest.of(PLANNED, 1));
        long version = fixture.model.apply(REWRITE);

        for (int copy = 0; copy < 2; copy++) {
            assertThat(merges().commitEpoch(first, CommitOptions.NONE, "job", 5))
                    .isEqualTo(CommitResult.at(version));
            assertThat(merges().commitEpoch(second, CommitOptions.NONE, "job", 5))
                    .isEqualTo(new CommitResult(version, true));
            assertThat(merges().list()).isEmpty();
            churn();
        }
        fixture.assertVersionsFrom(version);
    }

    @Test
    void twoResultsThatNameOnePathAreRefused() {
        String id = readyToCommit(MergeRequest.of(PLANNED, 2));
        handIn(id, 1, Edit.add("a", 5));
        assertRefused(ErrorCode.BAD_REQUEST, () -> merges().commit(id));
    }

    @Test
    void appendsAndChangesToOtherFilesNeverStopIt() {
        String id = readyToCommit(MergeRequest.of(PLANNED, 1));
        fixture.commit(new Edit(Map.of("new", 1_000_001L), Set.of("other")));
        assertCommits(id);
    }

    @Test
    void aMatchingAppendStopsASerializableOne() {
        String id = readyToCommit(MergeRequest.of(PLANNED, 1).withIsolation(MergeRequest.SERIALIZABLE));
        fixture.commit(Edit.add("new", 1_000_001L));
        assertConflicts(id);
    }

    @Test
    void replacingAPlannedFileStopsIt() {
        String id = readyToCommit(MergeRequest.of(PLANNED, 1));
        churn();
        fixture.commit(Edit.add("b", 7));
        assertConflicts(id);
    }

    @Test
    void replacingAPlannedFileInARunThatStaysStopsIt() {
        fixture.table().checkpoint(false);
        String id = readyToCommit(MergeRequest.of(PLANNED, 1));
        fixture.commit(Edit.add("b", 7));

        assertRefused(ErrorCode.CONFLICT, () -> merges().commit(id));
    }

    @Test
    void removingAPlannedFileStopsItEvenIfTheSameChangeBringsItBack() {
        Change change;
        try (ChangeBuilder builder = fixture.table().newChange()) {
            change = TableFixture.build(builder, Edit.add("c", 3_000_000L), true);
        }
        fixture.table().commit(change, CommitOptions.NONE);
        String id = merges().open(MergeRequest.of("id = 3000000", 1)).id();
        handIn(id, 0, Edit.add("derived", 1));
        TableFixture.commit(fixture.table(), Edit.remove("c"), true, CommitOptions.NONE);
        fixture.table().checkpoint(false);
        fixture.table().commit(change, CommitOptions.NONE);

        assertRefused(ErrorCode.CONFLICT, () -> merges().commit(id));
    }

    @Test
    void anotherMergeThatAddsAMatchingFileStopsIt() {
        String id = readyToCommit(MergeRequest.of(PLANNED, 1));
        String other = merges().open(MergeRequest.of("id = 0", 1)).id();
        handIn(other, 0, Edit.add("new", 1_000_002L));
        assertThat(merges().commit(other)).isEqualTo(fixture.model.apply(Edit.add("new", 1_000_002L)));
        assertConflicts(id);
    }

    @Test
    void rearrangingAPlannedFileThatItKeepsDoesNotStopIt() {
        String id = readyToCommit(MergeRequest.of(PLANNED, 1).withIsolation(MergeRequest.SERIALIZABLE));
        fixture.commit(new Edit(Map.of("packed", 1_000_002L), Set.of("b")), false, CommitOptions.NONE);
        assertCommits(id);
    }

    @Test
    void theFilesOfARearrangementCountAsPlanned() {
        String id = readyToCommit(MergeRequest.of(PLANNED, 1));
        fixture.commit(new Edit(Map.of("packed", 9L), Set.of("b")), false, CommitOptions.NONE);
        fixture.commit(Edit.remove("packed"));
        assertConflicts(id);
    }

    @Test
    void rearrangingAFileThatItRemovesStopsItEvenUnderTheSameName() {
        String id = readyToCommit(MergeRequest.of(PLANNED, 1));
        fixture.commit(Edit.add("a", 1_000_001L), false, CommitOptions.NONE);
        assertConflicts(id);
    }

    @Test
    void anIdleMergeExpires() {
        String id = merges().open(MergeRequest.of(PLANNED, 1)).id();
        fixture.ledger().tidy();
        fixture.clock.advance(Duration.ofMinutes(61));
        fixture.ledger().tidy();
        assertRefused(ErrorCode.NOT_FOUND, () -> merges().commit(id));
    }

    @Test
    void aTaskWhoseLeaseLapsesGoesToAnotherWorker() {
        String id = merges().open(
                        MergeRequest.of(PLANNED, 2).withWork(Json.mapper().createObjectNode()))
                .id();
        assertThat(fixture.ledger().lease().map(Lease::task)).contains(0);
        assertThat(fixture.ledger().lease().map(Lease::task)).contains(1);
        assertThat(fixture.ledger().lease()).isEmpty();

        fixture.clock.advance(Duration.ofSeconds(8));
        merges().renewLease(id, 0);
        fixture.clock.advance(Duration.ofSeconds(8));
        assertThat(fixture.ledger().lease().map(Lease::task)).contains(1);
    }
}
