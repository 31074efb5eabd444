package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.SimulatedCrash;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.table.Model.Edit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Interleavings in which a slot is not what a process believes it to be. */
class LogRacesTest {
    private static final Edit ADD = Edit.add("a", 1);
    private static final CommitOptions KEYED = CommitOptions.NONE.withIdempotencyKey("key");

    private final Cluster cluster = new Cluster(Cluster.DEFINITION.withKeyRetention(Cluster.RETENTION));
    private final Cluster.Node first = cluster.start("first");
    private final Cluster.Node second = cluster.start("second");

    @BeforeEach
    void lead() {
        first.append(1);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aWriteThatTimedOutIsUnknownUntilItsSlotIsSettled() {
        first.store.onEveryStep(step -> {
            if (Kind.CREATE.of("log/").test(step)) {
                throw new FaultyStore.LateWrite();
            }
        });
        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> first.send(ADD, KEYED));
        first.store.heal();
        List<StoreStep> steps = first.store.recordSteps();

        long version = cluster.model.apply(ADD);
        first.commit(Edit.remove("a"));
        cluster.store.landLateWrites();

        assertThat(first.send(ADD, KEYED)).isEqualTo(version);
        assertThat(steps).noneMatch(Kind.DELETE.of(""));
        cluster.assertDurable();
    }

    @Test
    void aResendThatMeetsItsOwnWriteSyncsItBeforeAcknowledging() {
        first.store.failAt(Kind.SYNC.of("log/"));

        first.commit(ADD);

        cluster.assertDurable();
    }

    @Test
    void aResendWhoseSlotCleanupHasFreedIsNotTakenForALostRace() {
        first.store.failAt(Kind.CREATED.of("log/"));
        first.store.at(0, Kind.CREATED.of("log/"), () -> {
            cluster.model.apply(ADD);
            Cluster.Node successor = cluster.start();
            successor.outliveRetention();
            successor.ledger.compactDue();
        });

        assertRefused(ErrorCode.OUTCOME_UNKNOWN, () -> first.send(ADD, CommitOptions.NONE));

        cluster.assertDurable();
    }

    @Test
    void aDeposedSequencerRunsIntoTheFenceHoweverLongItWasPaused() {
        first.pauseAt(Kind.CREATE.of("log/"), () -> cluster.start().outliveRetention());

        long version = first.send(ADD, KEYED);

        assertThat(version).isEqualTo(cluster.model.apply(ADD));
        cluster.assertDurable();
    }

    @Test
    void aFollowerDoesNotTakeAFreedSlotForTheEndOfTheLog() {
        second.assertCurrent();

        first.outliveRetention();

        second.assertCurrent();
    }

    @Test
    void aProcessThatHasNotOpenedTheTableNoticesASingleNewSlot() {
        Cluster.Node writer = cluster.start();
        Ledger reader = cluster.start().ledger;
        for (int i = 0; i < 3; i++) {
            writer.append(1);
            assertThat(reader.newestVersion(TableFixture.NAME, writer.table().id()))
                    .hasValue(cluster.model.version());
        }
    }

    @Test
    void theFloorRisesBeforeAnySlotIsFreed() {
        second.assertCurrent();
        first.store.at(cluster.objects("log/").size(), Kind.DELETE.of("log/"), first.store::crash);

        assertThatThrownBy(first::outliveRetention).isInstanceOf(SimulatedCrash.class);

        second.assertCurrent();
    }

    @Test
    void aFenceInAFreedSlotGivesNoLead() {
        Cluster.Node late = cluster.start();
        late.pauseAt(Kind.CREATE.of("log/"), first::outliveRetention);

        long version = late.send(ADD, KEYED);

        assertThat(version).isEqualTo(cluster.model.apply(ADD));
        cluster.assertDurable();
    }

    @Test
    void aVersionThatWasServedSurvivesAPowerCut() {
        first.store.crashAt(0, Kind.SYNC.of("log/"));
        assertThatThrownBy(() -> first.send(ADD, KEYED)).isInstanceOf(SimulatedCrash.class);

        assertThat(second.version()).isEqualTo(cluster.model.apply(ADD));

        cluster.assertDurable();
    }

    @Test
    void aDeposedSequencerPlansFromTheNewestVersion() {
        first.assertCurrent();
        cluster.start().commit(ADD);

        assertThat(first.files(At.version(cluster.model.version()))).isEqualTo(cluster.model.newest());
        first.assertCurrent();
    }

    @Test
    void aDeposedSequencerRefusesNothingFromItsOldState() {
        Change remove = first.stored(Edit.remove("a"));
        cluster.start().commit(ADD);

        assertThat(first.table().commit(remove, KEYED)).isEqualTo(cluster.model.apply(Edit.remove("a")));
    }

    @Test
    void aRepeatedRemoveGetsItsVersionThoughItsPathIsDead() {
        Edit remove = Edit.remove("file-1");
        first.store.crashAt(0, Kind.CREATED.of("log/"));
        assertThatThrownBy(() -> first.send(remove, KEYED)).isInstanceOf(SimulatedCrash.class);

        assertThat(cluster.start().send(remove, KEYED)).isEqualTo(cluster.model.apply(remove));

        cluster.assertDurable();
    }

    @Test
    void aCommitWithoutAKeyThatIsForwardedAcrossATakeoverAppearsOnce() {
        second.link = delivery -> {
            delivery.arrive();
            throw new PeerUnreachableException("The reply was lost.");
        };

        second.commit(ADD);

        cluster.assertDurable();
    }

    @Test
    void aForwardedCopyOfARefusedCommitCannotLandInALaterTerm() {
        List<Cluster.Delivery> heldUp = new ArrayList<>();
        second.link = delivery -> {
            heldUp.add(delivery);
            throw new PeerUnreachableException("The request is held up.");
        };
        assertRefused(ErrorCode.CONFLICT, () -> second.send(Edit.remove("a"), KEYED));
        second.ledger.resign();
        first.commit(ADD);

        assertThat(heldUp).hasSize(1).first().satisfies(Cluster.Delivery::arrive);

        first.assertCurrent();
    }

    @Test
    void aRepeatGetsItsVersionThoughWhatItReadHasExpired() {
        CommitOptions read = KEYED.withReadVersion(0);
        Change repeat = first.stored(ADD);
        Cluster.Node successor = cluster.start();
        long version = successor.send(ADD, read);
        cluster.clock.advance(Cluster.RETENTION.plusMinutes(1));

        assertThat(first.table().commit(repeat, read)).isEqualTo(version);
    }
}
