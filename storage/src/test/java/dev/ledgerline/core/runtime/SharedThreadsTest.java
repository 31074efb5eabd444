package dev.ledgerline.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedThreadsTest {
    private static final int MOST = 12;
    private static final int JOBS = 100;

    private final Platform platform = Platform.system(MOST);
    private final Semaphore storeAnswers = new Semaphore(0);
    private final AtomicInteger running = new AtomicInteger();
    private final AtomicInteger peak = new AtomicInteger();
    private final Semaphore begun = new Semaphore(0);
    private final CountDownLatch ended = new CountDownLatch(3 * JOBS);

    @Test
    void aJobForWhichTheSystemRefusesAThreadIsStillDoneAndNoPlaceIsLost() {
        SharedThreads refused = new SharedThreads(1, job -> {
            throw new OutOfMemoryError("unable to create native thread");
        });
        AtomicInteger done = new AtomicInteger();

        assertThat(refused.tryStart(done::incrementAndGet)).isFalse();
        refused.start(done::incrementAndGet);
        refused.start(done::incrementAndGet);
        refused.startAtOnce(done::incrementAndGet);

        assertThat(done).hasValue(3);
    }

    @Test
    void allKindsOfWorkThatWaitForASilentStoreShareOneBoundAndStillEnd() throws InterruptedException {
        try (Cores cores = Cores.pool(2, JOBS, platform)) {
            Daemons.named("caller", () -> cores.forEachBlocking(JOBS, i -> waitForStore()))
                    .start();
            begun.acquire(1 + MOST * 2 / 3);
            WaitingThreads readers = new WaitingThreads(platform, JOBS);
            for (int i = 0; i < JOBS; i++) {
                readers.offer(this::waitForStore);
                platform.start(this::waitForStore);
            }
            // Helpers have left a third, and the readers are sure of one thread.
            begun.acquire(MOST / 3 + 1);
            assertThat(platform.tryStart(() -> {})).isFalse();

            CountDownLatch call = new CountDownLatch(1);
            platform.startAtOnce(call::countDown);
            call.await();

            storeAnswers.release(3 * JOBS);
            ended.await();
            assertThat(peak).hasValue(MOST + 2);
        }
    }

    private void waitForStore() {
        peak.accumulateAndGet(running.incrementAndGet(), Math::max);
        begun.release();
        storeAnswers.acquireUninterruptibly();
        running.decrementAndGet();
        ended.countDown();
    }
}
