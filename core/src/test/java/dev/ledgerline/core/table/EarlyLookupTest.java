package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Look-ups on the coordinator that receives a commit. */
class EarlyLookupTest {
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node sequencer = cluster.start("sequencer");
    private final Cluster.Node follower = cluster.start("follower");

    @BeforeEach
    void fill() {
        sequencer.append(6);
        follower.assertCurrent();
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    private void warm() {
        while (follower.ledger.warmDue()) {
            follower.ledger.follow();
        }
    }

    @Test
    void theSequencerReadsNoRunThatTheFollowerHasAsked() {
        warm();
        List<String> files = follower.table().read(At.newest()).files().stream()
                .flatMap(run -> run.run().ref().objectNames().stream())
                .toList();
        sequencer.resources.resources().cache().clear();
        List<StoreStep> steps = sequencer.store.recordSteps();

        follower.commit(new Edit(Map.of("file-2b", 77L), Set.of("file-5")));

        assertThat(files).hasSize(2);
        assertThat(steps).isNotEmpty().noneMatch(step -> files.stream().anyMatch(step.name()::endsWith));
        cluster.assertDurable();
    }

    @Test
    void findingsOutlastTheSequencersCacheAndStatesThatItHasLeftBehind() {
        warm();
        List<String> files = objectsOf(follower.table().log().current().files().refs());
        List<StoreStep> steps = new ArrayList<>();
        follower.link = delivery -> {
            sequencer.append(3);
            sequencer.resources.resources().cache().clear();
            List<StoreStep> meanwhile = sequencer.store.recordSteps();
            byte[] reply = delivery.arrive();
            steps.addAll(meanwhile);
            return reply;
        };

        follower.commit(new Edit(Map.of("file-2b", 77L), Set.of("file-5")));

        assertThat(files).hasSize(2);
        assertThat(steps).isNotEmpty().noneMatch(step -> files.stream().anyMatch(step.name()::endsWith));
        assertThat(sequencer.ledger.status().get(0).findingsUsed()).isOne();
        cluster.assertDurable();
    }

    private static List<String> objectsOf(List<RunRef> runs) {
        return runs.stream().flatMap(run -> run.objectNames().stream()).toList();
    }

    @Test
    void aColdFollowerReadsNoRun() {
        follower.resources.resources().cache().clear();
        List<StoreStep> steps = follower.store.recordSteps();

        follower.commit(Edit.remove("file-5"));

        assertThat(steps).noneMatch(Kind.READ_RANGE.of("runs/"));
        cluster.assertDurable();
    }

    @Test
    void aFollowerThatCannotReadItsRunsStillCommits() {
        warm();
        follower.resources.resources().cache().clear();
        follower.store.failAlways(Kind.READ_RANGE.of("runs/"));

        follower.commit(Edit.remove("file-5"));

        assertThat(follower.ledger.status().get(0).findingsLost()).isOne();
        assertThat(sequencer.ledger.status().get(0).findingsUsed()).isZero();
        cluster.assertDurable();
    }

    @Test
    void aFileThatDiesOnTheWayIsAConflict() {
        warm();
        follower.link = delivery -> {
            sequencer.commit(Edit.remove("file-5"));
            return delivery.arrive();
        };

        assertRefused(ErrorCode.CONFLICT, () -> follower.send(Edit.remove("file-5"), CommitOptions.NONE));
    }

    @Test
    void findingsHoldWhateverBecomesOfTheirRuns() {
        Random random = new Random(1);
        for (int i = 0; i < 40; i++) {
            warm();
            Edit edit = cluster.model.randomEdit(random, i % 2 == 0 ? 8 : 900, 3000);
            Edit replacing = new Edit(Map.of(edit.adds().keySet().iterator().next(), 5L), Set.of());
            boolean rewrites = i % 3 == 0;
            follower.link = delivery -> {
                sequencer.commit(replacing);
                sequencer.table().checkpoint(rewrites);
                return delivery.arrive();
            };

            follower.commit(edit);
            follower.assertCurrent();
        }
        cluster.assertDurable();
    }

    @Test
    void aMergeWhoseResultsShareAPathIsRefusedThroughAFollower() {
        String merge = follower.table().merges().open(MergeRequest.of(null, 2)).id();
        follower.handIn(merge, 0, Edit.add("twice", 1));
        follower.handIn(merge, 1, Edit.add("twice", 2));

        assertRefused(ErrorCode.BAD_REQUEST, () -> follower.table().merges().commit(merge));
    }
}
