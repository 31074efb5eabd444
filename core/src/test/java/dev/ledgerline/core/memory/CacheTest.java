package dev.ledgerline.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.table.ManualClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CacheTest {
    private final ManualClock clock = new ManualClock(1);
    private final Cache cache = new Cache(1 << 20, clock);

    @Test
    void itNeverHoldsMoreThanItsCapacity() {
        for (int key = 0; key < 1000; key++) {
            int size = key % 100 == 0 ? 2 << 20 : 10_000;

            assertThat(cache.get(key, () -> new byte[size], bytes -> bytes.length))
                    .hasSize(size);
            assertThat(cache.usedBytes()).isLessThanOrEqualTo(cache.capacityBytes());
        }
    }

    @Test
    void aLargeNewcomerStaysAmongValuesThatAreAllInConstantUse() {
        var loads = new AtomicInteger();
        useSmallValues(30);

        for (int generation = 0; generation < 10; generation++) {
            for (int use = 0; use < 10; use++) {
                cache.getCostly("large " + generation, () -> new byte[50_000 + loads.incrementAndGet()], b -> b.length);
                useSmallValues(2);
                assertThat(cache.usedBytes()).isLessThanOrEqualTo(cache.capacityBytes());
            }
        }

        assertThat(loads).hasValue(10);
    }

    @Test
    void largeValuesTakeHalfAtMostAndTheLeastRecentlyUsedGoesFirst() {
        var loads = new AtomicInteger();
        useSmallValues(30);

        for (int newcomer = 0; newcomer < 20; newcomer++) {
            cache.getCostly("steady", () -> new byte[200_000 + loads.incrementAndGet()], bytes -> bytes.length);
            clock.advance(Duration.ofMillis(1));
            cache.getCostly("large " + newcomer, () -> new byte[200_000], bytes -> bytes.length);
            clock.advance(Duration.ofMillis(1));
            assertThat(cache.usedBytes()).isLessThanOrEqualTo(cache.capacityBytes());
        }

        assertThat(loads).hasValue(1);
        assertThat(smallValuesKept()).isGreaterThan(400);
    }

    @Test
    void aLargeValueThatIsNoLongerUsedGivesItsRoomBack() {
        useSmallValues(30);
        cache.getCostly("old", () -> new byte[500_000], bytes -> bytes.length);
        assertThat(smallValuesKept()).isLessThan(500);

        clock.advance(Duration.ofMinutes(1));
        cache.getCostly("new", () -> new byte[1000], bytes -> bytes.length);
        useSmallValues(30);

        assertThat(smallValuesKept()).isGreaterThan(800);
    }

    private long smallValuesKept() {
        return IntStream.range(0, 1000).filter(key -> cache.glance(key) != null).count();
    }

    private void useSmallValues(int rounds) {
        for (int use = 0; use < rounds * 1000; use++) {
            cache.get(use % 1000, () -> new byte[1000], bytes -> bytes.length);
        }
    }

    @Test
    void threadsThatMissALargeValueTogetherShareOneLoadEvenIfItCannotBeKept() throws Exception {
        var loads = new AtomicInteger();

        var results = missTogether(() -> new byte[(2 << 20) + loads.incrementAndGet()]);

        for (var result : results) {
            assertThat(result.get()).isSameAs(results.get(0).get());
        }
        assertThat(loads).hasValue(1);
    }

    @Test
    void theyShareItsFailureAndTheNextTriesAgain() throws Exception {
        var loads = new AtomicInteger();

        var results = missTogether(() -> {
            throw new IllegalStateException("load " + loads.incrementAndGet());
        });

        for (var result : results) {
            assertThatThrownBy(result::get).hasRootCauseMessage("load 1");
        }
        assertThat(cache.getCostly("large", () -> new byte[7], bytes -> bytes.length))
                .hasSize(7);
    }

    /** The load goes on only once every thread waits, for it or for another thread. */
    private List<FutureTask<byte[]>> missTogether(Supplier<byte[]> load) throws InterruptedException {
        var allWait = new CompletableFuture<Void>();
        var results = new ArrayList<FutureTask<byte[]>>();
        for (int i = 0; i < 8; i++) {
            var result = new FutureTask<>(() -> cache.getCostly(
                    "large",
                    () -> {
                        allWait.join();
                        return load.get();
                    },
                    bytes -> bytes.length));
            var thread = new Thread(result);
            thread.start();
            while (thread.getState() != Thread.State.WAITING) {
                Thread.sleep(1);
            }
            results.add(result);
        }
        allWait.complete(null);
        return results;
    }

    @Test
    void aLoaderMayUseTheCacheAndRunsOnlyOnAMiss() {
        String outer = cache.get("a", () -> cache.get("b", () -> "inner", String::length) + "!", String::length);

        assertThat(cache.get("a", () -> "again", String::length))
                .isEqualTo(outer)
                .isEqualTo("inner!");
        assertThat(cache.hits()).isEqualTo(1);
    }
}
