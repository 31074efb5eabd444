package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the dates that a store gives its objects protect, and what they cannot. */
class StoreDatesTest {
    private static final Duration LONGER = Cluster.RETENTION.plusMinutes(1);

    private final Cluster cluster = new Cluster(Cluster.DEFINITION.withKeyRetention(Cluster.RETENTION));
    private final Cluster.Node node = cluster.start();

    @BeforeEach
    void giveTheStoreAClock() {
        cluster.store.setClock(() -> cluster.clock.nanoTime() / 1_000_000);
        cluster.store.touchAll();
        node.append(1);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    private long vacuum() {
        return node.table().vacuum().run(false, path -> {}).files();
    }

    private void addAgain() {
        node.send(Edit.add("file-1", 1), CommitOptions.NONE);
    }

    private void removeAndVacuum(String path) {
        node.commit(Edit.remove(path));
        cluster.clock.advance(LONGER);
        assertThat(vacuum()).isOne();
    }

    private void storeAgain(String path) {
        cluster.store.delete(List.of("t/" + path));
        cluster.store.create("t/" + path);
    }

    @Test
    void aCommitThatStoodStillAfterItWasDatedEndsNothingEarly() {
        CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("once");
        node.pauseAt(Kind.CREATE.of("log/"), () -> cluster.clock.advance(LONGER));
        long removal = node.send(Edit.remove("file-1"), keyed);
        node.table().checkpoint(false);
        node.ledger.compactDue(Compactor.Size.SMALL);

        assertThat(vacuum()).isZero();
        assertThat(node.files(At.version(1))).containsOnlyKeys("file-1");
        assertThat(node.send(Edit.remove("file-1"), keyed)).isEqualTo(removal);

        cluster.clock.advance(LONGER);
        assertRefused(ErrorCode.VERSION_EXPIRED, () -> node.files(At.version(1)));
        assertThat(vacuum()).isOne();
    }

    @Test
    void aCommitBehindALateSlotEndsNothingEarly() {
        CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("once");
        Cluster.Node sequencer = cluster.startRemote("sequencer");
        sequencer.append(1);
        sequencer.pauseAt(Kind.CREATE.of("log/"), () -> {
            assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> sequencer.send(Edit.remove("file-1"), keyed));
            cluster.clock.advance(LONGER);
        });
        sequencer.send(Edit.add("late", 1), CommitOptions.NONE);
        sequencer.table().checkpoint(false);
        sequencer.ledger.compactDue(Compactor.Size.SMALL);

        assertThat(sequencer.table().vacuum().run(false, path -> {}).files()).isZero();
        assertThat(sequencer.files(At.version(2))).containsKey("file-1");
        assertThat(sequencer.send(Edit.remove("file-1"), keyed)).isEqualTo(4);

        cluster.clock.advance(LONGER);
        assertThat(vacuum()).isOne();
    }

    @Test
    void copyingAStoreRevivesNoVersionAndSparesNoDeadFile() {
        node.commit(Edit.remove("file-1"));
        cluster.clock.advance(LONGER);
        cluster.store.create("t/other");
        cluster.store.touchAll();

        assertRefused(ErrorCode.VERSION_EXPIRED, () -> node.files(At.version(1)));
        assertThat(vacuum()).isOne();
    }

    /** The removal reaches the store long after its date and the log's first slot. */
    private void removeAsASecondPassBringsIt() {
        node.pauseAt(Kind.CREATE.of("log/"), () -> cluster.clock.advance(LONGER));
        node.commit(Edit.remove("file-1"));
    }

    @Test
    void aDeadFileThatIsCopiedWithItsRemovalIsDeleted() {
        removeAsASecondPassBringsIt();
        storeAgain("file-1");
        cluster.clock.advance(LONGER);

        assertThat(vacuum()).isOne();
    }

    @Test
    void soIsOneThatIsCopiedAfterItsRemovalOnceNoCommitHasComeForADay() {
        removeAsASecondPassBringsIt();
        cluster.clock.advance(Duration.ofMinutes(1));
        storeAgain("file-1");
        cluster.clock.advance(LONGER);
        assertThat(vacuum()).isZero();
        cluster.clock.advance(WriteNotes.PATIENCE.plusMinutes(1));

        assertThat(vacuum()).isOne();
        assertThat(cluster.hasDataFile("file-1")).isFalse();
        assertRefused(ErrorCode.CONFLICT, this::addAgain);
    }

    @Test
    void aNewFileUnderADeadFilesNameIsLeftForItsCommit() {
        node.commit(Edit.remove("file-1"));
        cluster.clock.advance(LONGER);
        storeAgain("file-1");

        assertThat(vacuum()).isZero();

        addAgain();
        cluster.clock.advance(WriteNotes.PATIENCE.plusMinutes(1));
        assertThat(vacuum()).isZero();
        assertThat(cluster.hasDataFile("file-1")).isTrue();
    }

    @ParameterizedTest(name = "{0} checkpoints")
    @ValueSource(ints = {0, 1, 2})
    void alsoIfAnotherPathWasRemovedAfterItWasStored(int checkpoints) {
        node.commit(Edit.add("other", 1));
        node.commit(Edit.remove("file-1"));
        cluster.clock.advance(Duration.ofMinutes(1));
        storeAgain("file-1");
        cluster.clock.advance(Duration.ofMinutes(1));
        node.commit(Edit.remove("other"));
        for (int i = 0; i < checkpoints; i++) {
            node.append(1);
            node.table().checkpoint(i > 0);
        }
        cluster.clock.advance(LONGER);

        vacuum();

        assertThat(cluster.hasDataFile("other")).isFalse();
        assertThat(cluster.hasDataFile("file-1"))
                .as("whether the new file is left")
                .isTrue();
    }

    @Test
    void alsoIfTheVacuumThatClaimedItDied() {
        node.commit(Edit.add("other", 1));
        node.commit(Edit.remove("file-1"));
        cluster.clock.advance(Duration.ofMinutes(1));
        storeAgain("file-1");
        cluster.clock.advance(Duration.ofMinutes(1));
        node.commit(Edit.remove("other"));
        cluster.clock.advance(LONGER);
        node.store.failAlways(Kind.DELETE.of("other"));
        assertThatThrownBy(this::vacuum).isInstanceOf(LedgerlineException.class);
        node.store.heal();

        assertThat(vacuum()).isOne();
        assertThat(cluster.hasDataFile("file-1")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPathThatWasRemovedTwiceGoesByItsLastRemoval(boolean compacts) {
        node.commit(Edit.remove("file-1"));
        node.table().checkpoint(false);
        cluster.clock.advance(Duration.ofSeconds(10));
        storeAgain("file-1");
        node.commit(Edit.add("file-1", 1));
        node.commit(Edit.remove("file-1"));
        cluster.clock.advance(LONGER);
        if (compacts) {
            node.table().checkpoint(true);
        }

        assertThat(vacuum()).isOne();
    }

    @Test
    void anImportedFileIsNotReportedAsDeleted() {
        Table imported = node.ledger.create("imported", Cluster.DEFINITION.withRoot("/delta"));
        String add = "{\"add\":{\"path\":\"part-0\",\"size\":1,\"root\":\"/delta\"}}\n";
        imported.commitLines(add.getBytes(StandardCharsets.UTF_8), add.length(), CommitOptions.NONE);
        TableFixture.commit(imported, Edit.remove("part-0"), true, CommitOptions.NONE);
        cluster.clock.advance(LONGER);

        assertThat(imported.vacuum().run(false, path -> {}).files()).isZero();
    }

    @Test
    void aNewFileThatVacuumDeletedUnderADeadNameCannotBeCommittedUntilItIsBack() {
        node.commit(Edit.remove("file-1"));
        cluster.clock.advance(LONGER);
        node.pauseAt(Kind.DELETE.of("file-1"), () -> storeAgain("file-1"));
        vacuum();
        cluster.clock.advance(Duration.ofDays(6));
        node.commit(Edit.add("other", 1));
        removeAndVacuum("other");

        assertRefused(ErrorCode.CONFLICT, this::addAgain);
        storeAgain("file-1");
        addAgain();
    }

    @Test
    void aFileThatIsStoredOnceMoreGetsAnotherDay() {
        node.commit(Edit.remove("file-1"));
        for (int day = 0; day < 2; day++) {
            cluster.clock.advance(LONGER.plusDays(1));
            storeAgain("file-1");
            assertThat(vacuum()).isZero();
        }

        cluster.clock.advance(LONGER.plusDays(1));

        assertThat(vacuum()).isOne();
    }

    @Test
    void aDeleteHoldsItsPathThoughVersioningIsTurnedOnMeanwhile() {
        cluster.store.repeatDeletesWithin(Duration.ofMinutes(40));
        node.pauseAt(Kind.DELETE.of("file-1"), () -> cluster.store.repeatDeletesWithin(Duration.ZERO));
        removeAndVacuum("file-1");
        storeAgain("file-1");

        assertRefused(ErrorCode.CONFLICT, this::addAgain).hasMessageContaining("may land again");
    }

    @Test
    void aPathThatHadNoFileIsNeitherDeletedNorRefused() {
        node.commit(Edit.remove("file-1"));
        cluster.store.delete(List.of("t/file-1"));
        node.pauseAt(Kind.DELETE.of("file-1"), () -> fail("This could only hit a new file."));
        cluster.clock.advance(LONGER);

        assertThat(vacuum()).isOne();
        addAgain();
    }

    @Test
    void tombstonesDoNotPileUp() {
        for (int day = 0; day < 30; day++) {
            node.commit(Edit.add("day-" + day, 1));
            removeAndVacuum("day-" + day);
            cluster.clock.advance(Duration.ofDays(1));
            assertThat(node.table().log().current().layout().claims()).hasSizeBetween(1, 2);
        }
        cluster.clock.advance(Duration.ofDays(14));
        vacuum();

        assertThat(node.table().log().current().layout().claims()).hasSize(1);
    }
}
