package dev.ledgerline.core.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.io.SharedRead;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.replay.History;
import dev.ledgerline.core.log.replay.Roots;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.TermProof.Claim;
import dev.ledgerline.core.proof.TermProof.Purpose;
import dev.ledgerline.core.proof.TermProof.Question;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep.Kind;
import dev.ledgerline.core.tenure.Tenures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Which reads of the store count as a proof. */
class TermProofTest {
    private static final Entry.Fence TERM = new Entry.Fence(1, "sequencer", true, 0, 4);
    private static final SlotId NO_SLOT = new SlotId(-1, null);

    private final ManualClock clock = new ManualClock(1);
    private final FaultyStore store = new FaultyStore();
    private final TestResources resources = TestResources.create(96 << 20, 1 << 30, clock, Cores.inline());
    private final Storage storage = Storage.in(Placement.inPlace("t").logFolder(store), resources.resources());
    private final Log log = new Log(storage, Binding.unpublished("t", Placement.inPlace("t")));
    private final Liveness liveness =
            new Liveness(log, new Tenures(store, resources.resources()), () -> TableState.BLANK);
    private final TermProof proof = new TermProof(
            storage,
            log,
            liveness,
            new LogCheck(storage, log, new History(storage, log, new Roots(storage, log)), liveness));

    @AfterEach
    void close() {
        resources.close();
    }

    @Test
    void aReadThatBeganBeforeTheProofIsNone() {
        log.markers().create(TERM.term());
        List<SharedRead.Wait> later = new ArrayList<>();
        store.at(0, Kind.ANSWER.of("terms/"), () -> {
            log.markers().delete(TERM.term());
            later.add(begin(TERM));
        });

        assertThat(begin(TERM).await()).isTrue();
        assertThat(later.get(0).await()).isFalse();
    }

    @Test
    void aMarkerIsNoneIfAnotherCheckFails() {
        log.markers().create(TERM.term());
        Claim ofAbsentSlot = new Claim(TERM, new SlotId(1, null));

        assertThat(proof.begin(Purpose.READ, ofAbsentSlot).await()).isFalse();
        assertThat(proof.refuted(Purpose.READ, ofAbsentSlot)).containsExactly(Question.HAS_SLOT);
        assertThat(liveness.isInForce(TERM)).isTrue();
    }

    @Test
    void theMarkerOfAnotherTermIsNone() {
        Entry.Fence next = new Entry.Fence(2, "successor", true, 1, 4);
        log.markers().create(next.term());
        store.at(0, Kind.READ.of("terms/"), () -> {
            clock.advance(Duration.ofSeconds(1));
            assertThat(begin(next).await()).isTrue();
        });

        assertThat(begin(TERM).await()).isFalse();
    }

    @Test
    void aReadThatFailsIsNoneButLeavesTheTermInForce() {
        log.markers().create(TERM.term());
        store.failAt(Kind.READ.of("terms/"));

        assertThat(begin(TERM).await()).isFalse();
        assertThat(liveness.isInForce(TERM)).isTrue();
    }

    @Test
    void aCallerThatAsksForItselfHearsOfTheStoresTrouble() {
        log.markers().create(TERM.term());
        store.failAt(Kind.READ.of("terms/"));

        assertThatThrownBy(() -> proof.refuted(Purpose.READ, new Claim(TERM, NO_SLOT)))
                .isInstanceOf(StoreException.class);
    }

    private SharedRead.Wait begin(Entry.Fence term) {
        return proof.begin(Purpose.READ, new Claim(term, NO_SLOT));
    }
}
