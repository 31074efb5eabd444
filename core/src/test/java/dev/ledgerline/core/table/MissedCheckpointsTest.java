package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Cluster.Node;
import dev.ledgerline.core.table.Model.Edit;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Checkpoints that one sequencer could not write, or that did not last, are written all the same. */
class MissedCheckpointsTest {
    @Test
    void aSuccessorWritesTheRootsThatWereUnderWay() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Node a = cluster.start();
            a.append(3);
            a.store.failAlways(Kind.CREATE.of("checkpoints/"));
            commit(cluster, a, 10);
            a.ledger.checkpointDue();

            Node b = cluster.start();
            commit(cluster, b, 1);
            while (b.ledger.checkpointDue()) {
                b.assertCurrent();
            }

            assertThat(rootVersions(b)).contains(3L, 6L, 9L, 12L);
            Node fresh = cluster.start();
            for (long version = 0; version <= cluster.model.version(); version++) {
                assertThat(fresh.files(At.version(version))).isEqualTo(cluster.model.at(version));
            }
            cluster.assertDurable();
            b.outliveRetention();
            cluster.assertDurable();
        }
    }

    @Test
    void aSuccessorFoldsNothingAgainThatItsPredecessorHasFolded() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Node a = cluster.start();
            a.store.failAlways(Kind.CREATE.of("checkpoints/"));
            commit(cluster, a, 13);
            a.ledger.checkpointDue();
            Node b = cluster.start();
            commit(cluster, b, 1);
            List<StoreStep> steps = b.store.recordSteps();

            writeAllDue(b);

            // One run of files and one of keys, for the last two commits.
            assertThat(steps).filteredOn(Kind.CREATE.of("runs/")).hasSize(2);
            assertThat(rootVersions(b)).contains(3L, 6L, 9L, 12L, 14L);
        }
    }

    @Test
    void alsoThoseWithALongerTailThanTheSuccessorWouldAllow() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION.withCheckpointInterval(50))) {
            Node a = cluster.start();
            a.store.failAlways(Kind.CREATE.of("checkpoints/"));
            commit(cluster, a, 310);
            a.ledger.checkpointDue();

            Node b = cluster.start();
            for (int i = 0; i < 20; i++) {
                b.ledger.create("other" + i, Cluster.DEFINITION);
            }
            commit(cluster, b, 1);
            writeAllDue(b);

            assertThat(rootVersions(b)).contains(50L, 100L, 150L, 200L, 250L, 300L);
            assertThat(cluster.start().files(At.version(301))).isEqualTo(cluster.model.at(301));
        }
    }

    @Test
    @KnownBug(value = "roots-owed-by-a-successor", failsWith = "the versions with a root")
    void alsoOneOfMoreThanEightMebibytes() {
        try (TableFixture fixture = new TableFixture(1, Cluster.DEFINITION.withCheckpointInterval(20), 256 << 20)) {
            for (int i = 0; i < 121; i++) {
                // Random paths do not compress, so each commit takes over 100 KiB.
                Map<String, Long> adds = new HashMap<>();
                while (adds.size() < 900) {
                    adds.put(new BigInteger(1024, fixture.random).toString(32), 1L);
                }
                TableFixture.commit(fixture.table(), new Edit(adds, Set.of()), true, CommitOptions.NONE);
            }

            // The successor has too little memory for that tail, and so passes its checkpoints over.
            try (TestResources small = TestResources.create(96 << 20, 1 << 30, fixture.clock, Cores.inline())) {
                Ledger successor = Ledger.embedded(fixture.store, small.resources());
                Table table = successor.table(TableFixture.NAME);
                TableFixture.commit(table, Edit.add("next", 1), true, CommitOptions.NONE);
                while (successor.checkpointDue()) {
                    assertThat(table.describe(At.newest()).version()).isPositive();
                }
                successor.planner().close();

                assertThat(table.log().roots().newestFirst().map(RootName::version))
                        .as("the versions with a root")
                        .contains(20L, 40L, 60L, 80L, 100L, 120L);
            }
        }
    }

    @Test
    void alsoOneWhoseFirstWriteFails() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Node b = successorThatOwesRoots(cluster);
            b.store.failAlways(Kind.CREATE.of("checkpoints/"));
            b.ledger.checkpointDue();
            b.store.heal();
            cluster.clock.advance(Duration.ofSeconds(10));

            writeAllDue(b);

            assertThat(rootVersions(b)).contains(3L, 6L, 9L);
        }
    }

    @Test
    void alsoThoseThatASuccessorStillOwedWhenItEnded() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            successorThatOwesRoots(cluster);
            Node c = cluster.start();
            commit(cluster, c, 1);

            writeAllDue(c);

            assertThat(rootVersions(c)).contains(3L, 6L, 9L);
            Node fresh = cluster.start();
            for (long version = 0; version <= cluster.model.version(); version++) {
                assertThat(fresh.files(At.version(version))).isEqualTo(cluster.model.at(version));
            }
        }
    }

    @Test
    void thoseBeforeARepairCostALaterTermOneTryAndNoRoom() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            successorThatOwesRoots(cluster);
            cluster.objects("checkpoints/")
                    .forEach(root -> cluster.store.objects().damage(root, bytes -> Arrays.copyOf(bytes, 20)));
            Node repairer = cluster.start();
            commit(cluster, repairer, 1);
            writeAllDue(repairer);
            Node later = cluster.start();
            commit(cluster, later, 1);
            assertThat(later.table().log().head().peek().upkeep().repairedSlot())
                    .isPositive();
            List<String> stored = cluster.objects("");

            assertThat(later.ledger.checkpointDue()).isTrue();
            assertThat(later.ledger.checkpointDue()).isFalse();

            assertThat(cluster.objects("")).isEqualTo(stored);
        }
    }

    private static Node successorThatOwesRoots(Cluster cluster) {
        Node a = cluster.start();
        a.store.failAlways(Kind.CREATE.of("checkpoints/"));
        commit(cluster, a, 10);
        a.ledger.checkpointDue();
        Node b = cluster.start();
        commit(cluster, b, 1);
        b.ledger.checkpointDue();
        return b;
    }

    private static void writeAllDue(Node node) {
        while (node.ledger.checkpointDue()) {
            assertThat(node.version()).isPositive();
        }
    }

    @Test
    void aSequencerWhoseLocalDiskFailsIsReplaced() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Node sick = cluster.start("sick");
            Node well = cluster.start("well");
            sick.append(1);
            sick.store.onEveryStep(step -> {
                if (Kind.CREATE.of("runs/").test(step)) {
                    throw new LedgerlineException(ErrorCode.SPILL_CAP_EXCEEDED, "Could not spill.");
                }
            });
            assertRefused(ErrorCode.BUSY, () -> commit(cluster, sick, 60)).hasMessageContaining("Could not spill");

            commit(cluster, well, 60);

            assertThat(well.table().log().head().peek().sequencerAddress()).isEqualTo("well");
            cluster.assertDurable();
        }
    }

    @Test
    void aDamagedNewestRootIsReplaced() {
        try (Cluster cluster = new Cluster(Cluster.DEFINITION)) {
            Node node = cluster.start();
            node.append(7);
            cluster.objects("checkpoints/")
                    .forEach(root -> cluster.store.objects().damage(root, bytes -> Arrays.copyOf(bytes, 20)));

            node.ledger.clean();

            RootName newest =
                    node.table().log().roots().newestFirst().findFirst().orElseThrow();
            assertThat(node.table().log().roots().readStored(newest).version()).isEqualTo(7);
        }
    }

    /** Leaves the checkpoints to others. */
    private static void commit(Cluster cluster, Node node, int commits) {
        for (int i = 0; i < commits; i++) {
            node.commit(Edit.add("more-" + cluster.model.version(), 1));
        }
    }

    private static List<Long> rootVersions(Node node) {
        return node.table().log().roots().newestFirst().map(RootName::version).toList();
    }

    @Test
    void whileRootsCannotBeWrittenNoRunIsStoredAgain() {
        try (Cluster failing = new Cluster(Cluster.DEFINITION)) {
            Cluster.Node sequencer = failing.start();
            sequencer.store.failAlways(Kind.CREATE.of("checkpoints/"));
            sequencer.append(7);
            List<String> runs = failing.objects("runs/");

            for (int round = 0; round < 10; round++) {
                failing.clock.advance(Duration.ofSeconds(5));
                sequencer.ledger.checkpointDue();
            }
            assertThat(failing.objects("runs/")).isEqualTo(runs);

            sequencer.store.heal();
            failing.clock.advance(Duration.ofSeconds(5));
            sequencer.append(2);
            assertThat(sequencer.table().describe(At.newest()).lastCheckpoint()).isEqualTo(9);
            failing.assertDurable();
        }
    }
}
