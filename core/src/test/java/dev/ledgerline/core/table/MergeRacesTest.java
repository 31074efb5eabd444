package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A merge's commit, its abandonment and a late result, in each order. */
class MergeRacesTest {
    private static final Edit RESULT = new Edit(Map.of("merged", 1L), Set.of("file-1"));

    private final Cluster cluster = new Cluster(Cluster.DEFINITION);
    private final Cluster.Node sequencer = cluster.start("sequencer");
    private final Cluster.Node other = cluster.start("other");
    private String merge;

    @BeforeEach
    void open() {
        sequencer.append(2);
        merge = sequencer.table().merges().open(MergeRequest.of(null, 1)).id();
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    private void commit(Cluster.Node node) {
        assertThat(node.table().merges().commit(merge)).isEqualTo(cluster.model.apply(RESULT));
    }

    @Test
    void aCommitThatAnAbandonmentOvertakesWritesNothing() {
        other.handIn(merge, 0, RESULT);
        sequencer.pauseAt(Kind.READ.of("result-0"), () -> other.table().merges().abandon(merge));

        assertRefused(ErrorCode.NOT_FOUND, () -> sequencer.table().merges().commit(merge));

        cluster.assertDurable();
    }

    @Test
    void anAbandonmentThatACommitOvertakesIsAConflict() {
        other.handIn(merge, 0, RESULT);
        other.link = delivery -> {
            commit(sequencer);
            return delivery.arrive();
        };

        assertRefused(ErrorCode.CONFLICT, () -> other.table().merges().abandon(merge));

        cluster.assertDurable();
    }

    @Test
    void aResultThatAnotherOvertakesDoesNotCount() {
        other.pauseAt(Kind.CREATE.of("runs/"), () -> sequencer.handIn(merge, 0, RESULT));
        other.handIn(merge, 0, Edit.remove("file-2"));

        commit(other);

        cluster.assertDurable();
    }

    @Test
    void aResultThatIsOvertakenByAnotherAndByTheCommitChangesNothing() {
        other.pauseAt(Kind.CREATE.of("result-0"), () -> {
            sequencer.handIn(merge, 0, RESULT);
            commit(sequencer);
        });

        other.handIn(merge, 0, Edit.remove("file-2"));

        assertThat(other.table().merges().commit(merge)).isEqualTo(cluster.model.version());
        cluster.assertDurable();
    }

    @Test
    void aHandleCountsOnlyOnceItIsHandedIn() {
        Runnable checkedFirst = prepare(other.stored(Edit.remove("file-2")));
        CommitOptions early = CommitOptions.NONE.withIdempotencyKey("early");
        assertRefused(ErrorCode.CONFLICT, () -> other.table().merges().commit(merge, early));

        prepare(other.stored(RESULT)).run();
        checkedFirst.run();

        commit(other);
        cluster.assertDurable();
    }

    @Test
    void aHandleWhoseRunIsGoneLeavesItsTaskOpen() {
        Change result = other.stored(RESULT);
        other.table().log().storage().runs().delete(result.removes().get(0));

        assertRefused(ErrorCode.BAD_REQUEST, () -> prepare(result));

        assertThat(other.table().merges().get(merge).missingTasks()).containsExactly(0);
    }

    private Runnable prepare(Change result) {
        return other.table().merges().fetchResult(merge, 0, result.toBytes()).get();
    }

    @Test
    void aForwardedCopyOfItsOpeningDoesNotReviveAnAbandonedMerge() {
        List<Cluster.Delivery> heldUp = new ArrayList<>();
        other.link = delivery -> {
            heldUp.add(delivery);
            throw new PeerUnreachableException("The request is held up.");
        };
        String abandoned = other.table().merges().open(MergeRequest.of(null, 1)).id();
        other.table().merges().abandon(abandoned);
        other.ledger.resign();
        sequencer.append(1);

        assertThat(heldUp).hasSize(1).first().satisfies(Cluster.Delivery::arrive);

        assertRefused(ErrorCode.NOT_FOUND, () -> sequencer.table().merges().get(abandoned));
    }

    @Test
    void lookUpsForAResultThatTheStoreThenLostAreNotUsedForItsReplacement() {
        sequencer.append(1);
        sequencer.store.failAt(Kind.SYNC.of("result-0"));
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> sequencer.handIn(merge, 0, Edit.remove("file-2")));
        sequencer.ledger.tend();
        cluster.store.dropUnsynced();
        sequencer.handIn(merge, 0, RESULT);

        commit(other);

        cluster.assertDurable();
    }
}
