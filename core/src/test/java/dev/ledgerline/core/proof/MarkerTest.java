package dev.ledgerline.core.proof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.proof.SharedChecks.Haste;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which reads of a marker count as a proof. */
class MarkerTest {
    private static final Entry.Fence TERM = new Entry.Fence(1, "sequencer", true, 0);

    private final ManualClock clock = new ManualClock(1);
    private final FaultyStore store = new FaultyStore();
    private final TestResources resources = TestResources.create(96 << 20, 1 << 30, clock, Cores.inline());
    private final Log log = new Log(
            Storage.in(Placement.inPlace("t").logFolder(store), resources.resources()),
            Binding.unpublished("t", Placement.inPlace("t")));

    private final SharedChecks<Entry.Fence> checks = new SharedChecks<>(clock, () -> false);
    private final Marker marker = new Marker(log, checks);

    @AfterEach
    void close() {
        resources.close();
    }

    @Test
    void aReadThatBeganBeforeTheProofIsNone() {
        log.markers().create(TERM.term());
        List<SharedChecks<Entry.Fence>.Proof> later = new ArrayList<>();
        store.at(0, Kind.ANSWER.of("terms/"), () -> {
            log.markers().delete(TERM.term());
            later.add(marker.beginProof(TERM, Haste.READ));
        });

        assertThat(marker.beginProof(TERM, Haste.READ).await()).isTrue();
        assertThat(later.get(0).await()).isFalse();
    }

    @Test
    void aMarkerIsNoneIfAnotherCheckFails() {
        log.markers().create(TERM.term());

        assertThat(marker.beginProof(TERM, Haste.READ)
                        .require(checks.newCheck(term -> false))
                        .await())
                .isFalse();
        assertThat(marker.isInForce(TERM)).isTrue();
    }

    @Test
    void theMarkerOfAnotherTermIsNone() {
        Entry.Fence next = new Entry.Fence(2, "successor", true, 1);
        log.markers().create(next.term());
        store.at(0, Kind.READ.of("terms/"), () -> {
            clock.advance(Duration.ofSeconds(1));
            assertThat(marker.beginProof(next, Haste.READ).await()).isTrue();
        });

        assertThat(marker.beginProof(TERM, Haste.READ).await()).isFalse();
    }

    @Test
    void aReadThatFailsIsNoneButLeavesTheTermInForce() {
        log.markers().create(TERM.term());
        store.failAt(Kind.READ.of("terms/"));

        assertThat(marker.beginProof(TERM, Haste.READ).await()).isFalse();
        assertThat(marker.isInForce(TERM)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, 2", "true, 1"})
    void aSmallProcessDoesNotAskAgainWhileAnAnswerIsBarelyLate(boolean isThrifty, int expectedReads) {
        SharedChecks<Entry.Fence> shared = new SharedChecks<>(clock, () -> isThrifty);
        SharedChecks<Entry.Fence>.Check check = shared.newCheck(term -> log.hasMarker(term.term()));
        List<StoreStep> steps = store.recordSteps();
        store.at(0, Kind.ANSWER.of("terms/"), () -> {
            clock.advance(Duration.ofMillis(20));
            shared.newProof(TERM, Haste.READ).require(check).cancel();
        });

        shared.newProof(TERM, Haste.READ).require(check).await();

        assertThat(steps).filteredOn(Kind.READ.of("terms/")).hasSize(expectedReads);
    }
}
