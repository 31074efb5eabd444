package dev.ledgerline.core.table;

import static dev.ledgerline.core.table.Refusals.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Followers that leave the checks of a read to the sequencer. */
class SequencerProofTest {
    @AutoClose
    private final Cluster cluster = new Cluster(Cluster.DEFINITION);

    private final Cluster.Node sequencer = cluster.startRemote("sequencer");
    private final Cluster.Node follower = cluster.startRemote("follower");

    @BeforeEach
    void follow() {
        sequencer.append(2);
        follower.assertCurrent();
        follower.ledger.follow();
    }

    @Test
    void theSequencerMakesTheFiveChecksOfEachRead() {
        List<StoreStep> ofFollower = follower.store.recordSteps();
        List<StoreStep> ofSequencer = sequencer.store.recordSteps();

        assertThat(List.of(follower.version(), follower.version())).containsOnly(2L);

        assertThat(ofFollower).isEmpty();
        assertThat(ofSequencer).filteredOn(Kind.READ.of("")).hasSize(10);
    }

    @Test
    void aLogIsFollowedWithoutTheStoreOnlyWhileItMoves() {
        sequencer.append(1);
        List<StoreStep> ofFollower = follower.store.recordSteps();
        List<StoreStep> ofSequencer = sequencer.store.recordSteps();

        assertThat(follower.table().maintenance().keepUp()).isTrue();
        assertThat(sequencer.table().maintenance().keepUp()).isTrue();
        assertThat(follower.table().log().head().peek().version()).isEqualTo(3);
        assertThat(ofFollower).isEmpty();
        assertThat(ofSequencer).isEmpty();

        cluster.clock.advance(Duration.ofMillis(500));
        assertThat(follower.table().maintenance().keepUp()).isFalse();
        assertThat(sequencer.table().maintenance().keepUp()).isFalse();
    }

    @Test
    void aFollowerOfABusyLogAuditsItEveryTenSeconds() {
        sequencer.append(1);
        follower.ledger.follow();
        List<StoreStep> steps = follower.store.recordSteps();

        cluster.clock.advance(Duration.ofSeconds(3));
        follower.table().maintenance().audit(1, true);
        assertThat(steps).isEmpty();

        cluster.clock.advance(Duration.ofSeconds(7));
        follower.table().maintenance().audit(1, true);
        assertThat(steps).anyMatch(Kind.LIST.of("lost/"));
    }

    @Test
    void aTakeoverWhileTheQuestionIsOnItsWayIsFound() {
        follower.proofLink = delivery -> {
            cluster.start().append(1);
            return delivery.arrive();
        };

        assertThat(follower.version()).isEqualTo(3);
    }

    @Test
    void aPlanThatRanAheadOfAProofThatNeverCameIsComputedAgain() {
        cluster.start().append(1);
        follower.proofLink = lost -> new byte[0];
        List<Long> planned = new ArrayList<>();

        follower.table().readingAhead(At.newest(), view -> planned.add(view.version()));

        assertThat(planned).containsExactly(2L, 3L);
    }

    @Test
    void theProofIsAskedForBeforeTheSlotsHaveCome() {
        List<StoreStep> ofSequencer = sequencer.store.recordSteps();
        List<StoreStep> beforeSlots = new ArrayList<>();
        follower.feedLink = delivery -> {
            beforeSlots.addAll(ofSequencer);
            return delivery.arrive();
        };

        assertThat(follower.version()).isEqualTo(2);

        assertThat(beforeSlots).isNotEmpty().isEqualTo(ofSequencer);
    }

    @Test
    void theProofIsOfTheSequencersLastSlotThoughTheFollowerLacksIt() {
        sequencer.append(1);
        cluster.store.objects().delete(cluster.objects(cluster.slotName(state().slot())));
        cluster.store.objects().delete(cluster.copies());

        assertRefused(ErrorCode.CORRUPT, follower::version);
    }

    @Test
    void theLossOfTheSlotToBeServedAndOfItsCopyIsFound() {
        List<String> last = cluster.objects(cluster.slotName(state().slot()));
        follower.proofLink = delivery -> {
            cluster.store.objects().delete(last);
            cluster.store.objects().delete(cluster.copies());
            return delivery.arrive();
        };

        assertRefused(ErrorCode.CORRUPT, follower::version);
    }

    @Test
    void aSlotThatIsLostAloneIsPutBackBeforeItIsServed() {
        List<String> last = cluster.objects(cluster.slotName(state().slot()));
        follower.proofLink = delivery -> {
            cluster.store.objects().delete(last);
            return delivery.arrive();
        };

        assertThat(follower.version()).isEqualTo(2);
        assertThat(cluster.store.objects().names()).containsAll(last);
    }

    @Test
    void anAnswerAboutSlotsIsNoProof() {
        byte[] slots = ask(state().slot(), follower.ledger.members().id(), false);
        cluster.start().append(1);
        follower.feedLink = delivery -> slots;
        follower.proofLink = follower.feedLink;

        assertThat(follower.version()).isEqualTo(3);
    }

    @Test
    void withoutAProofTheFollowerChecksForItselfAndAsksAgainLater() {
        follower.proofLink = lost -> new byte[0];
        List<StoreStep> steps = follower.store.recordSteps();

        assertThat(List.of(follower.version(), follower.version())).containsOnly(2L);
        assertThat(steps).noneMatch(Kind.LIST.of(""));
        assertThat(steps).filteredOn(Kind.READ.of("")).hasSize(10);

        follower.proofLink = Cluster.Delivery::arrive;
        cluster.clock.advance(Duration.ofSeconds(1));
        assertThat(follower.version()).isEqualTo(2);
        assertThat(steps).filteredOn(Kind.READ.of("")).hasSize(10);
    }

    @Test
    void aSequencerWhoseStoreFailsStopsNoFollowersRead() {
        sequencer.store.failAlways(Kind.READ.of(""));

        assertThat(follower.version()).isEqualTo(2);
    }

    @Test
    void noProofIsGivenToAnotherStoreOrOfASlotThatTheSequencerLacks() {
        long slot = state().slot();
        long onThisStore = follower.ledger.members().id();

        assertThat(ask(slot, onThisStore, true)).isNotEmpty();
        assertThat(ask(slot, onThisStore + 1, true)).isEmpty();
        assertThat(ask(slot + 1, onThisStore, true)).isEmpty();
    }

    private byte[] ask(long slot, long caller, boolean isForProof) {
        long term = Objects.requireNonNull(state().sequencer()).term();
        return sequencer.ledger.slotsAfter(TableFixture.NAME, new Feed.Question(term, slot, caller, isForProof));
    }

    private TableState state() {
        return sequencer.table().log().head().peek();
    }
}
