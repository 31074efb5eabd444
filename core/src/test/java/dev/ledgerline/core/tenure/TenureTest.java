package dev.ledgerline.core.tenure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.store.StoreStep.Kind;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a long series of records costs. */
class TenureTest {
    @AutoClose
    private final TestResources resources = TestResources.inline(96 << 20);

    private final FaultyStore store = new FaultyStore();
    private final Tenures owner = new Tenures(store, resources.resources());

    @Test
    void aTenureTakesNoMoreTermsThanOneWriteCanRevoke() {
        List<Term> terms =
                Stream.generate(owner::newTerm).limit(Tenures.MOST_TERMS + 1).toList();
        long first = terms.get(0).tenure();

        List<Term> ofFirst =
                terms.stream().filter(term -> term.tenure() == first).toList();
        ofFirst.forEach(term -> owner.get(first).revoke(term.id()));

        assertThat(ofFirst).hasSize(Tenures.MOST_TERMS);
        assertThat(store.size(store.list(Tenures.FOLDER, "", 1).get(0))).isLessThan(Store.ONE_WRITE_BYTES);
    }

    @Test
    void aProcessThatIsFarBehindCatchesUpByAListing() {
        Term term = owner.newTerm();
        Tenure rival = new Tenures(store.newProcess(), resources.resources()).get(term.tenure());
        for (long other = 0; other < 50; other++) {
            rival.revoke(other);
        }
        rival.revoke(term.id());
        List<StoreStep> steps = store.recordSteps();

        owner.get(term.tenure()).look();

        assertThat(owner.get(term.tenure()).hasEnded(term.id())).isTrue();
        assertThat(steps).filteredOn(Kind.READ.of("")).hasSize(2 * 3);
    }

    /** A successor would otherwise be released by a witness that nobody asks. */
    @Test
    void witnessesWhoseRecordLandsLateDoNotDisplaceThoseThatWereNamedAgain() {
        Tenure own = owner.get(owner.newTerm().tenure());
        List<Witness> asked = List.of(new Witness(1, "asked"));
        own.name(asked);
        store.onEveryStep(step -> {
            if (step.kind() == Kind.CREATE) {
                throw new FaultyStore.LateWrite();
            }
        });
        assertThatThrownBy(() -> own.name(List.of(new Witness(2, "late")))).isInstanceOf(StoreException.class);
        store.heal();

        own.name(asked);
        store.landLateWrites();

        assertThat(Envelope.TENURE
                        .read(store, store.list(Tenures.FOLDER, "", 1).get(0), Ending.class)
                        .witnesses())
                .isEqualTo(asked);
    }

    @Test
    void aLookThatWasUnderWayAtAReleaseVouchesForNothing() {
        ManualClock clock = new ManualClock(1);
        try (TestResources inline = TestResources.create(96 << 20, 1 << 30, clock, Cores.inline())) {
            Tenure tenure = new Tenures(store, inline.resources()).get(1);
            store.at(0, Kind.ANSWER.of(Tenures.MIRRORS), tenure::lookAgainFirst);

            assertThat(tenure.vouchesFor(2)).isFalse();
            clock.advance(Duration.ofMillis(250));
            assertThat(tenure.vouchesFor(2)).isTrue();
        }
    }

    @Test
    void aNewcomerDoesNotTakeTheNumberOfALostRecord() {
        Term term = owner.newTerm();
        Tenure own = owner.get(term.tenure());
        own.revoke(1);
        own.revoke(2);
        store.delete(store.list(Tenures.FOLDER, "", 2).subList(1, 2));

        new Tenures(store, resources.resources()).get(term.tenure()).revoke(term.id());

        own.look();
        assertThat(own.holds(term.id())).isFalse();
    }
}
