package dev.ledgerline.server.http;

/**
 * Times how long a client takes over its current 64 KiB. Unlike an idle timeout, it is not reset by a client that
 * sends one byte now and then. One thread at a time writes it, and any may read it.
 */
final class StallClock {
    static final int STRIDE_BYTES = 64 << 10;

    private volatile long sinceNanos;
    private volatile boolean running;
    private long pausedNanos;
    private int movedBytes;

    /** From now on the request waits for its client. */
    void start() {
        movedBytes = 0;
        sinceNanos = System.nanoTime();
        running = true;
    }

    void moved(int bytes) {
        movedBytes += bytes;
        if (movedBytes >= STRIDE_BYTES) {
            start();
        }
    }

    void stop() {
        running = false;
        pausedNanos = 0;
    }

    /** The request waits for us, and the time so far counts again on {@link #resume}. */
    void pause() {
        pausedNanos = running ? nanos() : pausedNanos;
        running = false;
    }

    /** Starts, or goes on. */
    void resume() {
        if (!running) {
            movedBytes = pausedNanos == 0 ? 0 : movedBytes;
            sinceNanos = System.nanoTime() - pausedNanos;
            running = true;
        }
    }

    long nanos() {
        return running ? System.nanoTime() - sinceNanos : 0;
    }
}
