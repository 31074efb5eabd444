package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.log.Milestones;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeat that comes between its first copy's slot and its milestone or copy is not acknowledged without a second record. */
@ParameterizedClass(name = "in a store without copies of slots: {0}")
@ValueSource(booleans = {false, true})
class EarlyRepeatsTest {
    private static final Predicate<StoreStep> MILESTONE = Kind.CREATE.of("-reached-");
    private static final MergeRequest MERGE = MergeRequest.of(null, 1);

    private final Cluster cluster;
    private final Cluster.Node sequencer;
    private final Cluster.Node follower;

    EarlyRepeatsTest(boolean isOldStore) {
        this.cluster = new Cluster(Cluster.DEFINITION.withCheckpointInterval(100), isOldStore);
        this.sequencer = cluster.start("sequencer");
        this.follower = cluster.start("follower");
    }

    @BeforeEach
    void lead() {
        sequencer.append(2);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ofAMergesCommit(boolean atFollower) {
        String merge = sequencer.table().merges().open(MERGE).id();
        sequencer.handIn(merge, 0, Edit.remove("file-1"));
        Merges repeater = (atFollower ? follower : sequencer).table().merges();
        Supplier<Milestones.Milestone> atAnswer =
                repeatBeforeMilestone(() -> assertThat(repeater.commit(merge)).isEqualTo(3));

        sequencer.table().merges().commit(merge);

        assertThat(atAnswer.get().version()).isEqualTo(3);
    }

    @Test
    void ofAMergesOpening() {
        Supplier<Milestones.Milestone> atAnswer =
                repeatBeforeMilestone(() -> follower.table().merges().open(MERGE, "key"));

        sequencer.table().merges().open(MERGE, "key");

        assertThat(atAnswer.get().slot())
                .isEqualTo(sequencer.table().log().current().slot());
    }

    @Test
    void ofACommitOnAStoreThatTakesNoMoreWrites() {
        CommitOptions keyed = CommitOptions.NONE.withIdempotencyKey("key");
        sequencer.store.failAlways(MILESTONE);
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> sequencer.send(Edit.remove("file-1"), keyed));
        Cluster.Node restarted = cluster.start("sequencer");
        restarted.store.failAlways(step -> step.kind() == Kind.CREATE);

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> restarted.send(Edit.remove("file-1"), keyed));

        restarted.store.heal();
        assertThat(restarted.send(Edit.remove("file-1"), keyed)).isEqualTo(3);
    }

    /** Returns the newest milestone as of the repeat's answer. */
    private Supplier<Milestones.Milestone> repeatBeforeMilestone(Runnable repeat) {
        AtomicReference<Milestones.Milestone> newest = new AtomicReference<>();
        sequencer.pauseAt(MILESTONE, () -> {
            repeat.run();
            newest.set(follower.table().log().log().milestones().newest().orElseThrow());
        });
        return newest::get;
    }
}
