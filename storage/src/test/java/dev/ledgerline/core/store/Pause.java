package dev.ledgerline.core.store;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Holds one thread at a step of a {@link FaultyStore}. Closing it lets the thread go on. */
public final class Pause implements AutoCloseable {
    private static final int PATIENCE_SECONDS = 60;

    private final CountDownLatch reached = new CountDownLatch(1);
    private final CountDownLatch resumed = new CountDownLatch(1);

    Pause() {}

    /** Waits until a thread stands at the step. */
    public void awaitReached() {
        await(reached, "Nothing reached the paused step.");
    }

    public void resume() {
        resumed.countDown();
    }

    @Override
    public void close() {
        resume();
    }

    void hold() {
        reached.countDown();
        await(resumed, "The pause was never resumed.");
    }

    private static void await(CountDownLatch latch, String otherwise) {
        try {
            if (!latch.await(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
                throw new AssertionError(otherwise);
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new StoreException("Interrupted while paused.", interrupted);
        }
    }
}
