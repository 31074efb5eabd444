package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.core.condition.Condition;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.plan.KeyRange;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleavings of commits and reads with compaction, cleanup and damage. */
class UpkeepRacesTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node node = cluster.start();

    @AfterEach
    void close() {
        cluster.close();
    }

    /** Outlasts both the retention and the time that a job may take. */
    private void cleanForHours() {
        for (int i = 0; i < 5; i++) {
            node.outliveRetention();
        }
    }

    private List<RunId> runs() {
        return node.table().log().head().current().files().runs().stream()
                .map(LiveRun::id)
                .toList();
    }

    private String firstObjectOf(RunId run) {
        return cluster.objects(run.objectName("")).get(0);
    }

    @Test
    void aFileThatIsRemovedDuringACompactionStaysRemoved() {
        node.append(6);
        node.pauseAt(Kind.CREATED.of("runs/"), () -> node.commit(Edit.remove("file-2")));

        node.table().checkpoint(true);

        assertThat(runs()).hasSize(1);
        node.assertCurrent();
        cluster.assertDurable();
    }

    @Test
    void aCommitFindsItsRowsAgainWhenCompactionMovesThem() {
        node.append(6);
        Edit edit = new Edit(Map.of("file-1", 9L), Set.of("file-5"));
        RunId holder = runs().get(1);
        node.resources.resources().cache().clear();
        node.pauseAt(Kind.READ_RANGE.of(holder.toString()), () -> node.table().checkpoint(true));

        node.commit(edit);

        assertThat(runs()).doesNotContain(holder);
        node.assertCurrent();
        cluster.assertDurable();
    }

    @Test
    void aCommitWhoseRunsCleanupMayHaveDeletedIsRefused() {
        Change paused = node.stored(Edit.add("a", 1));
        node.store.failAlways(Kind.DELETE.of(paused.adds().get(0).id().toString()));
        cleanForHours();

        assertRefused(ErrorCode.BUSY, () -> node.table().commit(paused, CommitOptions.NONE));

        cluster.assertDurable();
    }

    @Test
    void aCompactionWhoseOutputCleanupIsDeletingIsNotAdopted() {
        node.append(6);
        List<String> doomed = new ArrayList<>();
        node.pauseAt(Kind.CREATED.of("runs/"), () -> {
            List<String> all = cluster.objects("runs/");
            String output = all.get(all.size() - 1);
            node.store.failAlways(step -> Kind.DELETE.of(output).test(step) && doomed.add(output));
            cleanForHours();
        });

        assertRefused(ErrorCode.BUSY, () -> node.table().checkpoint(true));

        // The delete that timed out lands now.
        cluster.store.objects().delete(List.of(doomed.get(0)));
        cluster.assertDurable();
    }

    @Test
    void aRootIsMadeDurableBeforeItBecomesTheFloor() {
        node.append(2);
        node.store.failAt(Kind.SYNC.of("checkpoints/"));
        node.append(1);
        node.table()
                .log()
                .leadership()
                .sequencer()
                .submit(draft -> List.of(new Entry.Checkpointed(3, draft.slot() - 2)));
        cluster.clock.advance(Duration.ofMinutes(1));
        node.append(1);
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        node.append(8);

        node.ledger.clean();

        assertThat(node.table().log().head().peek().upkeep().cleanup().floorVersion())
                .isEqualTo(3);
        cluster.assertDurable();
    }

    @Test
    void aReadThatCleanupOvertakesIsExpiredAndNotCorrupt() {
        node.append(5);
        Cluster.Node reader = cluster.start();
        reader.assertCurrent();
        reader.pauseAt(Kind.READ.of(cluster.slotName(1)), node::outliveRetention);
        reader.resources.resources().cache().clear();

        List<CommitInfo> history = reader.table().history(Long.MAX_VALUE, 100);

        assertThat(history.get(0).version()).isEqualTo(cluster.model.version());
        assertThat(history.get(history.size() - 1).version()).isEqualTo(11);
    }

    @Test
    void aLongerRetentionBringsBackOnlyVersionsThatAreWhole() {
        node.append(4);
        node.table().checkpoint(false);
        node.table().checkpoint(false);
        node.append(1);
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        node.append(7);
        node.ledger.clean();

        node.table().alter(new TableChange(List.of(), Duration.ofDays(7)));

        assertThat(node.table().history(Long.MAX_VALUE, 100))
                .last()
                .extracting(CommitInfo::version)
                .isEqualTo(5L);
        assertRefused(ErrorCode.VERSION_EXPIRED, () -> node.table().commitAt(4));
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "short", "corrupt"})
    void aDamagedRunThatSeveralRootsNameIsRebuiltFromTheLog(String damage) {
        node.append(12);
        RunId victim = runs().get(1);
        String name = firstObjectOf(victim);
        switch (damage) {
            case "missing" -> cluster.store.objects().delete(List.of(name));
            case "short" -> cluster.store.objects().truncate(name, 20);
            default -> cluster.store.objects().flipBit(name, 20);
        }
        Cluster.Node restarted = cluster.start();

        restarted.assertCurrent();
        assertThat(restarted.files(At.version(7))).isEqualTo(cluster.model.at(7));
        restarted.append(1);

        assertThat(runs()).doesNotContain(victim);
        cluster.assertDurable();
    }

    @Test
    void anOlderVersionIsReadAroundDamageThatTheNewestShares() {
        node.append(12);
        node.assertCurrent();
        cluster.store.objects().flipBit(firstObjectOf(runs().get(1)), 20);
        node.resources.resources().cache().clear();

        assertThat(node.files(At.version(7))).isEqualTo(cluster.model.at(7));
    }

    @Test
    void aRepairThatRevivesAnExpiredKeyKeepsItsNewestUse() {
        CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("daily");
        assertThat(node.send(Edit.add("a", 1), keyed)).isEqualTo(cluster.model.apply(Edit.add("a", 1)));
        node.append(2);
        cluster.clock.advance(Duration.ofDays(2));
        node.ledger.compactDue();
        long again = node.send(Edit.add("a", 2), keyed);
        cluster.model.apply(Edit.add("a", 2));
        cluster.store.objects().delete(cluster.objects("runs/"));
        Cluster.Node restarted = cluster.start();
        restarted.assertCurrent();

        assertThat(restarted.send(Edit.add("a", 2), keyed)).isEqualTo(again);
        assertThat(restarted.table().checkpoint(false)).isEqualTo(again);
        assertThat(restarted.send(Edit.add("a", 2), keyed)).isEqualTo(again);
    }

    @Test
    void cleanupLeavesAWayAroundTheNewestTwoRoots() {
        node.append(13);
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));
        node.ledger.clean();

        cluster.store.objects().delete(cluster.objects("checkpoints/").subList(0, 2));

        assertThat(cluster.objects("floor/")).isNotEmpty();
        cluster.start().assertCurrent();
    }

    @Test
    void damageThatNothingCanRebuildIsCorruptAndNamed() {
        Change large = node.stored(Edit.add("a", 1));
        node.table().commit(large, CommitOptions.NONE);
        RunId victim = large.adds().get(0).id();
        cluster.store.objects().truncate(firstObjectOf(victim), 20);

        assertRefused(ErrorCode.CORRUPT, () -> cluster.start().files(At.newest()))
                .hasMessageContaining(victim.toString());
    }

    @Test
    void cachedVersionsOfADroppedTableAreNotServedForItsSuccessor() {
        node.append(2);
        assertThat(node.files(At.version(1))).containsOnlyKeys("file-1");
        Cluster.Node other = cluster.start();
        other.table().drop();
        other.ledger.create(TableFixture.NAME, Cluster.DEFINITION);
        other.send(Edit.add("new", 1), CommitOptions.NONE);
        other.send(Edit.add("newer", 2), CommitOptions.NONE);

        assertThat(node.files(At.version(1))).containsOnlyKeys("new");
    }

    @Test
    void aCheckpointOfADroppedTableLeavesItsSuccessorsKeysAlone() {
        for (int i = 0; i < 3; i++) {
            node.table().commit(node.stored(Edit.add("large-" + i, 1)), CommitOptions.NONE);
        }
        CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("once");
        node.pauseAt(Kind.CREATED.of("runs/"), () -> {
            node.table().drop();
            node.ledger.create(TableFixture.NAME, Cluster.DEFINITION.withCheckpointInterval(100));
            node.send(Edit.add("new", 1), keyed);
        });

        node.ledger.checkpointDue();

        assertThat(node.send(Edit.add("new", 1), keyed)).isEqualTo(1);
    }

    @Test
    void aCacheFromBeforeTheStoreWasRestoredFromABackupIsNotUsed() {
        node.append(2);
        try (Cluster restored = cluster.fork()) {
            node.append(7);
            node.assertCurrent();
            Cluster.Node writer = restored.start();
            for (int i = 0; i < 5; i++) {
                writer.commit(Edit.add("other-" + i, i));
            }

            Ledger reopened = Ledger.embedded(restored.store, node.resources.resources());

            for (long version = 1; version <= restored.model.version(); version++) {
                View view = reopened.table(TableFixture.NAME).read(At.version(version));
                assertThat(TableFixture.plan(reopened, view, Condition.ALL, KeyRange.ALL))
                        .isEqualTo(restored.model.at(version));
            }
        }
    }

    @Test
    void neitherCompactionNorTheEndOfItsRemovalRecordBringsAFileBack() {
        node.commit(cluster.model.randomEdit(new Random(1), 8000, 1_000_000));
        node.append(2);
        RunId old = runs().get(0);
        node.commit(Edit.remove(
                cluster.model.newest().keySet().stream().max(String::compareTo).orElseThrow()));
        cleanForHours();
        int before = runs().size();

        node.ledger.compactDue();
        node.ledger.compactDue();
        node.ledger.compactDue();
        assertThat(node.table().vacuum().run(false, path -> {}).files()).isEqualTo(1);

        assertThat(runs()).contains(old).hasSizeLessThan(before);
        cluster.assertDurable();
        node.table().checkpoint(true);
        cluster.assertDurable();
    }
}
