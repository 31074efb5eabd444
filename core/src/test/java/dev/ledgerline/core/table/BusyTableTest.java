package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Work that must catch up with a log that does not wait for it. */
class BusyTableTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node sequencer = cluster.start("sequencer");

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void checkpointsThatAreDueTogetherShareTheirSlotsAndEachGetsARoot() {
        Random random = new Random(1);
        for (int round = 1; round <= 5; round++) {
            for (int i = 0; i < 12; i++) {
                sequencer.commit(cluster.model.randomEdit(random, 10, 60));
            }
            int slots = cluster.objects("log/").size();

            assertThat(sequencer.ledger.checkpointDue()).isTrue();

            assertThat(cluster.objects("log/")).hasSize(slots + 2);
            assertThat(cluster.objects("checkpoints/")).hasSize(4 * round);
        }

        Cluster.Node reader = cluster.start("reader");
        for (long version = 0; version <= cluster.model.version(); version++) {
            assertThat(reader.files(At.version(version))).isEqualTo(cluster.model.at(version));
        }
        cluster.assertDurable();
    }

    @Test
    void aCrashAtAnyWriteOfSuchCheckpointsLosesNothing() {
        Random random = new Random(2);
        for (int i = 0; i < 10; i++) {
            sequencer.commit(cluster.model.randomEdit(random, 10, 40));
        }
        for (int skipped = 0; ; skipped++) {
            try (Cluster fork = cluster.fork()) {
                Cluster.Node doomed = fork.start();
                doomed.commit(Edit.add("first", 1));
                doomed.store.losePowerAt(skipped, StoreStep::isWrite);
                try {
                    doomed.ledger.checkpointDue();
                    assertThat(skipped).isGreaterThan(30);
                    return;
                } catch (SimulatedCrash expected) {
                    try (Cluster after = fork.fork()) {
                        Cluster.Node next = after.start();
                        next.append(4);
                        assertThat(next.table().describe(At.newest()).lastCheckpoint())
                                .isGreaterThanOrEqualTo(12);
                        after.assertDurable();
                    }
                }
            }
        }
    }

    @Test
    void aLargeMergeFindsItsPathsInRunsThatCameDuringItsLookUps() {
        Cluster.Node follower = cluster.start("follower");
        sequencer.append(1);
        String merge =
                follower.table().merges().open(MergeRequest.of("id < 0", 2)).id();
        Edit[] results = {files("a", 0, 4000, 1), files("b", 0, 4000, 1)};
        follower.handIn(merge, 0, results[0]);
        follower.handIn(merge, 1, results[1]);
        follower.link = delivery -> {
            sequencer.commit(files("a", 2500, 5000, 2));
            sequencer.commit(Edit.add("b7", 3));
            return delivery.arrive();
        };

        long version = follower.table().merges().commit(merge);

        Map<String, Long> adds = new TreeMap<>(results[0].adds());
        adds.putAll(results[1].adds());
        assertThat(version).isEqualTo(cluster.model.apply(new Edit(adds, Set.of())));
        cluster.assertDurable();
    }

    @Test
    void aLargeMergeFindsAPathThatCameLateAndWasCompactedWithRunsThatHeldNone() {
        Cluster.Node follower = cluster.start("follower");
        sequencer.commit(files("a", 0, 5000, 1));
        sequencer.table().checkpoint(false);
        String merge =
                follower.table().merges().open(MergeRequest.of("id < 0", 1)).id();
        Edit result = files("a", 5000, 6000, 2);
        follower.handIn(merge, 0, result);
        follower.link = delivery -> {
            sequencer.commit(Edit.add("a5500", 3));
            sequencer.table().checkpoint(true);
            sequencer.table().checkpoint(true);
            return delivery.arrive();
        };

        assertThat(follower.table().merges().commit(merge)).isEqualTo(cluster.model.apply(result));

        cluster.assertDurable();
    }

    private static Edit files(String prefix, int from, int to, long size) {
        Map<String, Long> adds = new TreeMap<>();
        for (int i = from; i < to; i++) {
            adds.put(prefix + i, size);
        }
        return new Edit(adds, Set.of());
    }
}
