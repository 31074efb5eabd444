package dev.ledgerline.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.runtime.ManualClock;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
                getCostly("large " + generation, () -> new byte[50_000 + loads.incrementAndGet()]);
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
            getCostly("steady", () -> new byte[200_000 + loads.incrementAndGet()]);
            clock.advance(Duration.ofMillis(1));
            getCostly("large " + newcomer, () -> new byte[200_000]);
            clock.advance(Duration.ofMillis(1));
            assertThat(cache.usedBytes()).isLessThanOrEqualTo(cache.capacityBytes());
        }

        assertThat(loads).hasValue(1);
        assertThat(smallValuesKept()).isGreaterThan(400);
    }

    @Test
    void aLargeValueThatIsNoLongerUsedGivesItsRoomBack() {
        useSmallValues(30);
        getCostly("old", () -> new byte[500_000]);
        assertThat(smallValuesKept()).isLessThan(500);

        clock.advance(Duration.ofMinutes(1));
        getCostly("new", () -> new byte[1000]);
        useSmallValues(30);

        assertThat(smallValuesKept()).isGreaterThan(800);
    }

    @Test
    void eachLookUpOfACostlyValueIsOneHitOrOneMiss() {
        for (int use = 0; use < 5; use++) {
            getCostly("costly", () -> new byte[1000]);
            getCostly("too large for that", () -> new byte[600_000]);
        }

        assertThat(cache.misses()).isEqualTo(2);
        assertThat(cache.hits()).isEqualTo(8);
    }

    @Test
    void valuesBeyondTheirShareAreKeptAsStandInsAndNoneIsLoadedTwice() {
        var loads = new AtomicInteger();
        useSmallValues(30);

        for (int round = 0; round < 5; round++) {
            assertThat(IntStream.range(0, 50).filter(key -> getOrStandIn("large " + key, loads).length == 160_000))
                    .containsExactly(0, 1);
            useSmallValues(2);
        }

        assertThat(loads).hasValue(50);
        assertThat(cache.usedBytes()).isLessThanOrEqualTo(cache.capacityBytes());
        assertThat(smallValuesKept()).isGreaterThan(500);
    }

    @Test
    void aStandInOutlastsAPauseAfterWhichThereIsRoomForWholeValuesAgain() {
        var loads = new AtomicInteger();
        useSmallValues(30);
        List.of("a", "b", "stand-in").forEach(key -> getOrStandIn(key, loads));

        clock.advance(Duration.ofMinutes(1));

        assertThat(getOrStandIn("new", loads)).hasSize(160_000);
        useSmallValues(30);
        assertThat(getOrStandIn("stand-in", loads)).hasSize(500);
        assertThat(loads).hasValue(4);
    }

    @Test
    void loadsThatOverlapDoNotAllTakeTheSameRoom() {
        var loads = new AtomicInteger();

        byte[] outer = cache.getCostly(
                "outer",
                0,
                () -> {
                    List.of("a", "b").forEach(key -> getOrStandIn(key, loads));
                    return new Cache.Loaded<>(new byte[160_000], () -> new byte[500]);
                },
                bytes -> bytes.length);

        assertThat(outer).hasSize(500);
    }

    @Test
    void aLargeCacheGivesAnEighthToWholeValues() {
        Cache large = new Cache(800 << 20, clock);

        assertThat(IntStream.range(0, 30)
                        .mapToObj(key -> large.getCostly(
                                key, 0, () -> new Cache.Loaded<>(9L << 20, () -> 1000L), Long::longValue)))
                .filteredOn(bytes -> bytes > 1000)
                .hasSize(11);
    }

    @Test
    void loadsOfDifferentValuesHoldHalfOfTheCapacityAtMost() throws Exception {
        Cache shared = new Cache(1 << 20, Platform.system());
        var begun = new AtomicInteger();
        var allWait = new CompletableFuture<Void>();
        var results = new ArrayList<FutureTask<Integer>>();
        Supplier<Cache.Loaded<Integer>> load = () -> {
            int number = begun.incrementAndGet();
            allWait.join();
            return new Cache.Loaded<>(number, () -> null);
        };
        for (String key : List.of("a", "b", "c", "d", "e")) {
            var result = new FutureTask<>(() -> shared.getCostly(key, 200_000, load, number -> 16));
            var thread = new Thread(result);
            thread.start();
            while (thread.getState() != Thread.State.WAITING && thread.getState() != Thread.State.TIMED_WAITING) {
                Thread.sleep(1);
            }
            results.add(result);
        }

        assertThat(begun).hasValue(2);
        allWait.complete(null);
        for (var result : results) {
            assertThat(result.get()).isBetween(1, 5);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 600_000})
    void removingACostlyValueSparesItsSuccessor(int size) {
        byte[] first = getCostly("key", () -> new byte[size]);
        cache.removeCostly("key", first);
        byte[] second = getCostly("key", () -> new byte[size]);

        cache.removeCostly("key", first);

        assertThat(second == first).isFalse();
        assertThat(getCostly("key", () -> new byte[size]) == second).isTrue();
    }

    private byte[] getOrStandIn(String key, AtomicInteger loads) {
        return cache.getCostly(
                key,
                0,
                () -> {
                    loads.incrementAndGet();
                    return new Cache.Loaded<>(new byte[160_000], () -> new byte[500]);
                },
                bytes -> bytes.length);
    }

    private byte[] getCostly(String key, Supplier<byte[]> load) {
        return cache.getCostly(key, 0, () -> new Cache.Loaded<>(load.get(), () -> null), bytes -> bytes.length);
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
        assertThat(getCostly("large", () -> new byte[7])).hasSize(7);
    }

    /** The load goes on only once every thread waits, for it or for another thread. */
    private List<FutureTask<byte[]>> missTogether(Supplier<byte[]> load) throws InterruptedException {
        var allWait = new CompletableFuture<Void>();
        var results = new ArrayList<FutureTask<byte[]>>();
        for (int i = 0; i < 8; i++) {
            var result = new FutureTask<>(() -> getCostly("large", () -> {
                allWait.join();
                return load.get();
            }));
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
