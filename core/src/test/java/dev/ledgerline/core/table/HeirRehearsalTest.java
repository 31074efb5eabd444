package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.cluster.BackgroundJobs;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.ChangeBuilder;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.write.commit.CommitRequest;
import dev.ledgerline.core.write.commit.Committer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower drafts commits only to have that code compiled. */
class HeirRehearsalTest {
    /** Enough unfolded commits for their paths to be in a table that states share. */
    private static final int TAIL = 40;

    @AutoClose
    private final Cluster cluster = new Cluster(Cluster.DEFINITION.withCheckpointInterval(100));

    private final Cluster.Node sequencer = cluster.start("sequencer");
    private final Cluster.Node heir = cluster.start("heir");

    @BeforeEach
    void fill() {
        sequencer.append(TAIL);
        heir.version();
    }

    @Test
    void aRehearsalWritesNothingAndLeavesNoTraceInALaterTerm() {
        List<StoreStep> steps = heir.store.recordSteps();

        assertThat(rehearse(new Edit(Map.of("never", 1L), Set.of("file-7")))).isTrue();

        assertThat(steps).noneMatch(StoreStep::isWrite);
        sequencer.append(1);
        heir.assertCurrent();
        TableFixture.takeOver(heir.table());
        Refusals.assertRefused(ErrorCode.CONFLICT, () -> heir.send(Edit.remove("never"), CommitOptions.NONE));
        heir.commit(new Edit(Map.of(), Set.of("file-7", "file-" + (TAIL + 1))));
        cluster.assertDurable();
    }

    @Test
    void aCommitThatWouldBeRefusedMakesNoSlot() {
        assertThat(rehearse(Edit.remove("absent"))).isFalse();
    }

    private boolean rehearse(Edit edit) {
        TableLog log = heir.table().log();
        BackgroundJobs jobs = BackgroundJobs.of(log, heir.ledger.planner(), () -> 1 << 20);
        try (ChangeBuilder builder = heir.table().newChange()) {
            CommitRequest request = CommitRequest.of(
                            log.head().peek().id(),
                            TableFixture.build(builder, edit, true),
                            CommitOptions.NONE,
                            cluster.clock)
                    .readBySchema(log.head().peek().definition().schemaId())
                    .checkedAt(log.head().peek().slot());
            return new Committer(log, heir.ledger.planner(), jobs.checkpointer()).rehearse(request, null);
        }
    }
}
