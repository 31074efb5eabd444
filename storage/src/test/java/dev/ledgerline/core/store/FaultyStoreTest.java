package dev.ledgerline.core.store;

import static dev.ledgerline.core.store.StoreStep.Kind.ANSWER;
import static dev.ledgerline.core.store.StoreStep.Kind.CREATED;
import static dev.ledgerline.core.store.StoreStep.Kind.SYNC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.disk.Resources;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fault tests are only as strict as their store. This also holds {@link MemoryStore} to the contract. */
class FaultyStoreTest extends StoreContract {
    private final FaultyStore faulty = new FaultyStore();

    @Override
    protected Store newStore(Resources resources) {
        return faulty;
    }

    @ParameterizedTest
    @CsvSource({"0,false", "1,false", "2,true"})
    void aPowerCutKeepsOnlyWhatWasSynced(int step, boolean survives) {
        faulty.losePowerAt(step, StoreStep::isWrite);

        assertThatThrownBy(() -> faulty.create("a", text("x"))).isInstanceOf(SimulatedCrash.class);
        assertThatThrownBy(() -> faulty.read("a")).isInstanceOf(SimulatedCrash.class);
        assertThat(faulty.newProcess().read("a") != null).isEqualTo(survives);
    }

    @Test
    void aCrashedWritersObjectIsVisibleButDurableOnlyOnceAReaderSyncsIt() {
        for (String name : new String[] {"seen", "synced"}) {
            FaultyStore writer = faulty.newProcess();
            writer.crashAt(0, SYNC.of(name));
            assertThatThrownBy(() -> writer.create(name)).isInstanceOf(SimulatedCrash.class);
        }
        assertThat(faulty.list("", "", 9)).containsExactly("seen", "synced");

        faulty.makeDurable("synced");
        faulty.losePower();

        assertThat(faulty.objects().names()).containsExactly("synced");
    }

    @Test
    void aFailedCreateMayHaveLandedOrLandLater() {
        faulty.failAt(CREATED.of("lost"));
        faulty.delayWrite("late");

        assertThatThrownBy(() -> faulty.create("lost")).isInstanceOf(StoreException.class);
        assertThatThrownBy(() -> faulty.create("late")).isInstanceOf(StoreException.class);
        assertThat(faulty.objects().names()).containsExactly("lost");
        faulty.landLateWrites();
        assertThat(faulty.objects().names()).containsExactly("late", "lost");
    }

    @Test
    void aPausedReaderKeepsItsStaleAnswer() {
        Pause pause = faulty.pauseAt(ANSWER.of("a"));
        CompletableFuture<byte[]> answer = CompletableFuture.supplyAsync(() -> faulty.read("a"));
        pause.awaitReached();

        faulty.create("a");
        pause.resume();

        assertThat(answer.join()).isNull();
    }
}
