package dev.ledgerline.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two cores, unless stated. Time passes only when a test says so, and no wait for a turn ends by itself. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TurnsTest {
    private final AtomicLong nanos = new AtomicLong();

    @SuppressWarnings("ThreadLocalUsage") // Each test has its own.
    private final ThreadLocal<Long> cpuNanos = ThreadLocal.withInitial(() -> 0L);

    private Turns turns = new Turns(2, Duration.ofHours(1), nanos::get, cpuNanos::get);
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<String> begun = new CopyOnWriteArrayList<>();

    @AfterEach
    void stop() {
        threads.shutdownNow();
    }

    @Test
    void costlyWorkLeavesACoreFreeOnlyWhileCheapWorkKeepsComing() {
        turns.inTurn(new Effort(), () -> true);
        start("first", spent(10));
        start("second", spent(10));
        start("cheap", new Effort());
        assertThat(begun).containsExactly("first", "cheap");

        nanos.addAndGet(Duration.ofSeconds(2).toNanos());
        start("later", spent(10));
        assertThat(begun).contains("later");
    }

    @Test
    void aLargePlanKeepsNoCoreFreeByHavingBegunAsCheapWork() {
        Effort plan = new Effort();
        turns.inTurn(plan, () -> true);
        turns.inTurn(plan, () -> true);
        plan.markCostly();

        start("chunk", plan);
        start("next chunk", plan);

        assertThat(begun).containsExactly("chunk", "next chunk");
    }

    @Test
    void norDoesItEndWhatOtherCheapWorkHasKeptFree() {
        turns.inTurn(new Effort(), () -> true);
        Effort plan = new Effort();
        turns.inTurn(plan, () -> true);
        plan.markCostly();

        start("chunk", plan);
        start("next chunk", plan);

        assertThat(begun).containsExactly("chunk");
    }

    @Test
    void theCheapestGoesFirstButNobodyIsPassedForEver() {
        turns.inTurn(new Effort(), () -> true);
        Semaphore holder = start("holder", spent(10));
        start("dear and old", spent(60_000)).release();
        nanos.addAndGet(Duration.ofMillis(30).toNanos());
        start("dear", spent(500)).release();
        start("modest", spent(10)).release();

        holder.release();

        await(() -> begun.size() == 4);
        assertThat(begun).containsExactly("holder", "dear and old", "modest", "dear");
    }

    @Test
    void aLargePlanGoesBeforeTheSmallPiecesOfBulkWork() {
        turns.inTurn(new Effort(), () -> true);
        Semaphore holder = start("holder", Effort.bulk());
        start("result", Effort.bulk()).release();
        start("whole day", spent(700)).release();

        holder.release();

        await(() -> begun.size() == 3);
        assertThat(begun).containsExactly("holder", "whole day", "result");
    }

    @Test
    void besideMuchCheapWorkBulkGetsOneCoreOfFourAndOtherCostlyWorkASecond() {
        turns = new Turns(4, Duration.ofHours(1), nanos::get, cpuNanos::get);
        turns.inTurn(new Effort(), () -> true);
        List.of("a", "b", "c").forEach(name -> start(name, new Effort()));

        start("result", Effort.bulk());
        start("second result", Effort.bulk());
        start("checkpoint", Effort.costly());

        assertThat(begun).containsExactly("a", "b", "c", "result", "checkpoint");
    }

    @Test
    void workThatProvesCostlyGivesUpItsCheapTurn() {
        for (int i = 0; i < 2; i++) {
            start("costly", new Effort(), () -> {
                cpuNanos.set(2 * Effort.CHEAP_NANOS);
                nanos.addAndGet(2 * Effort.CHEAP_NANOS);
                turns.pace();
            });
        }
        for (String name : List.of("a", "b", "c")) {
            start(name, new Effort());
        }

        assertThat(begun).containsExactly("costly", "costly", "a", "b");
    }

    @Test
    void waitingCostsNothingAndHoldsNoTurn() {
        Effort effort = new Effort();
        for (int i = 0; i < 3; i++) {
            start("cold", effort, () -> {
                StoreWaits.announce();
                nanos.addAndGet(Duration.ofMillis(100).toNanos());
                turns.pace();
            });
        }

        assertThat(begun).hasSize(3);
        assertThat(effort.isCostly()).isFalse();
    }

    @Test
    void awaitedWorkAndItsJobsGoAheadOfAllWhateverTheyCost() {
        turns.inTurn(new Effort(), () -> true);
        start("cheap", new Effort());
        start("cheap", new Effort());
        start("costly", spent(10));
        start("waiting", new Effort());

        start(
                "fold",
                Effort.awaited(),
                () -> turns.onAccount(Turns.effortFor(Cores.Priority.BULK), () -> {
                    cpuNanos.set(Duration.ofSeconds(1).toNanos());
                    nanos.addAndGet(Duration.ofMillis(100).toNanos());
                    turns.pace();
                }));

        assertThat(begun).contains("fold").doesNotContain("waiting");
    }

    @Test
    void cheapWorkGoesAheadOfStuckHoldersButStaysInAQueueThatMoves() {
        Duration patience = Duration.ofMillis(400);
        turns = new Turns(1, patience, nanos::get, cpuNanos::get);
        Semaphore first = start("first", new Effort());
        Semaphore second = start("second", new Effort());
        start("third", new Effort());
        first.release();
        await(() -> begun.contains("second"));

        start("behind the stuck", new Effort());
        await(() -> begun.contains("behind the stuck"));

        assertThat(begun).doesNotContain("third");
        second.release();
        await(() -> begun.contains("third"));
    }

    private Semaphore start(String name, Effort effort) {
        return start(name, effort, () -> {});
    }

    /** Returns what ends the work, once that has begun or waits for a turn. */
    private Semaphore start(String name, Effort effort, Runnable first) {
        Semaphore end = new Semaphore(0);
        int before = begun.size() + turns.waiting();
        threads.execute(() -> turns.inTurn(effort, () -> {
            first.run();
            begun.add(name);
            return Platform.system().acquire(end, Duration.ofHours(1));
        }));
        await(() -> begun.size() + turns.waiting() > before);
        return end;
    }

    private static Effort spent(long millis) {
        Effort effort = new Effort();
        effort.add(Duration.ofMillis(millis).toNanos());
        return effort;
    }

    private static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            LockSupport.parkNanos(100_000);
        }
    }
}
