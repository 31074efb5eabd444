package dev.ledgerline.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.runtime.Platform;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StoreCheckTest {
    private final FaultyStore faulty = new FaultyStore();

    @Test
    void aStoreThatLooksFirstAndWritesLaterIsRefusedBeforeTheFirstWrite() {
        Thread caller = Thread.currentThread();
        Phaser twoHaveLooked = new Phaser(2);
        Map<String, AtomicInteger> racers = new ConcurrentHashMap<>();
        Store racy = new ForwardingStore(faulty) {
            @Override
            public boolean create(String name, ByteBuffer... content) {
                boolean absent = size(name) < 0;
                // Nobody writes until two racers have looked, and the others come too late.
                if (!Thread.currentThread().equals(caller)) {
                    if (racers.computeIfAbsent(name, first -> new AtomicInteger())
                                    .incrementAndGet()
                            > 2) {
                        return false;
                    }
                    twoHaveLooked.arriveAndAwaitAdvance();
                }
                synchronized (this) {
                    return absent && delete(List.of(name)) && super.create(name, content);
                }
            }
        };
        Store table = checked(racy).under("t");

        assertThat(table.read("slot")).isNull();
        assertThatThrownBy(() -> table.create("slot")).hasMessageContaining("racing creates of one object succeeded");
        assertThatThrownBy(() -> table.upload("run")).hasMessageContaining("does not honour create-if-absent");
        assertThat(faulty.objects().names()).isEmpty();
    }

    @Test
    void aServerThatHonoursTheConditionOnlyForSmallObjectsIsRefused() {
        faulty.moveFarAway();
        Store careless = new ForwardingStore(faulty) {
            @Override
            public boolean create(String name, ByteBuffer... content) {
                return content[0].remaining() > ONE_WRITE_BYTES || super.create(name, content);
            }
        };

        assertThatThrownBy(checked(careless)::checkIfWritable).hasMessageContaining("let a larger object replace");
    }

    @Test
    void aFullStoreOpensAndIsCheckedOnceItHasRoom() {
        faulty.onEveryStep(step -> {
            if (step.kind() == StoreStep.Kind.CREATE) {
                throw new StoreException("No space left on device");
            }
        });
        CheckedStore store = checked(faulty);

        store.checkIfWritable();
        faulty.heal();
        List<StoreStep> steps = faulty.recordSteps();
        store.create("slot");

        assertThat(steps.get(0).name()).startsWith(".ledgerline-check-");
        assertThat(faulty.objects().names()).containsExactly("slot");
    }

    @Test
    void aStoreThatFailsForAnotherReasonDoesNotOpen() {
        faulty.failAlways(StoreStep::isWrite);

        assertThatThrownBy(checked(faulty)::checkIfWritable).isInstanceOf(StoreException.class);
    }

    private static CheckedStore checked(Store store) {
        return new CheckedStore(store, new StoreCheck(store, Platform.system()));
    }
}
