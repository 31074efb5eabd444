package dev.ledgerline.core.runtime;

import static dev.ledgerline.core.runtime.Cores.Priority.BACKGROUND;
import static dev.ledgerline.core.runtime.Cores.Priority.BULK;
import static dev.ledgerline.core.runtime.Cores.Priority.URGENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CoresTest {
    @Test
    void nestedLoopsAndWaitsFinishEvenWithEveryThreadBusy() {
        AtomicInteger visits = new AtomicInteger();
        try (Cores cores = Cores.pool(2)) {
            cores.forEach(
                    BULK,
                    20,
                    outer -> cores.forEach(URGENT, 20, inner -> {
                        Cores.await(cores.submit(BULK, visits::incrementAndGet));
                    }));
        }

        assertThat(visits).hasValue(400);
    }

    @Test
    void aLoopGetsEveryCoreHoweverSoonItsFirstHelpersBegin() {
        Phaser together = new Phaser(8);
        try (Cores cores = Cores.pool(8)) {
            for (int round = 0; round < 200; round++) {
                cores.forEach(BULK, 8, index -> together.arriveAndAwaitAdvance());
            }
        }

        assertThat(together.getPhase()).isEqualTo(200);
    }

    @Test
    void aFailureIsRethrownAsItIsOnceNoJobIsRunning() {
        RuntimeException failure = new IllegalStateException();
        AtomicInteger running = new AtomicInteger();
        try (Cores cores = Cores.pool(4)) {
            assertThatThrownBy(() -> cores.forEach(BULK, 100, index -> {
                        if (index == 10) {
                            throw failure;
                        }
                        running.incrementAndGet();
                        Platform.system().sleep(Duration.ofMillis(5));
                        running.decrementAndGet();
                    }))
                    .isSameAs(failure);
            assertThat(running).hasValue(0);
        }
    }

    @Test
    void urgentJobsGoFirstButStarveNobody() {
        List<Cores.Priority> served = new CopyOnWriteArrayList<>();
        List<Future<?>> jobs = new ArrayList<>();
        try (Cores cores = Cores.pool(1)) {
            CompletableFuture<Void> gate = new CompletableFuture<>();
            jobs.add(cores.submit(URGENT, gate::join));
            jobs.add(cores.submit(BACKGROUND, () -> served.add(BACKGROUND)));
            jobs.add(cores.submit(BULK, () -> served.add(BULK)));
            for (int i = 0; i < 100; i++) {
                jobs.add(cores.submit(URGENT, () -> served.add(URGENT)));
            }
            gate.complete(null);
            jobs.forEach(Cores::await);
        }

        assertThat(served.subList(0, 10)).containsOnly(URGENT);
        assertThat(served.subList(0, 50)).containsSubsequence(BULK, BACKGROUND);
    }

    @Test
    void aLongLoopLetsAnUrgentJobInBetweenItsIndexes() {
        try (Cores cores = Cores.pool(2)) {
            AtomicBoolean urgentRan = new AtomicBoolean();
            Phaser bothThreadsLoop = new Phaser(3);
            Future<?> loop = cores.submit(BULK, () -> {
                cores.forEach(BULK, 1_000_000, index -> {
                    if (index < 2) {
                        bothThreadsLoop.arriveAndAwaitAdvance();
                    } else if (!urgentRan.get()) {
                        Platform.system().sleep(Duration.ofMillis(1));
                    }
                });
                return true;
            });
            bothThreadsLoop.arriveAndAwaitAdvance();

            assertThat(Cores.await(cores.submit(URGENT, loop::isDone))).isFalse();
            urgentRan.set(true);
            Cores.await(loop);
        }
    }

    @Test
    void storeCallsOverlapBeyondTheNumberOfCores() {
        Phaser allInFlight = new Phaser(16);
        try (Cores cores = Cores.pool(1)) {
            cores.forEachBlocking(16, index -> allInFlight.arriveAndAwaitAdvance());
        }

        assertThat(allInFlight.getPhase()).isEqualTo(1);
    }

    @Test
    void backgroundWorkOutlivesAFailure() {
        CompletableFuture<String> finished = new CompletableFuture<>();
        try (Cores cores = Cores.pool(1)) {
            cores.background(() -> {
                throw new IllegalStateException("expected by this test");
            });
            cores.background(() -> {
                cores.yieldToUrgent();
                finished.complete("done");
            });

            assertThat(finished.join()).isEqualTo("done");
        }
    }

    @Test
    void jobsAfterClosingRunOnTheirCaller() {
        Cores cores = Cores.pool(2);
        cores.close();

        assertThat(Cores.await(cores.submit(BULK, Thread::currentThread))).isSameAs(Thread.currentThread());
        assertThat(cores.background(() -> {})).isFalse();
    }
}
