package dev.ledgerline.core.disk;

import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.WaitingThreads;
import java.util.function.IntConsumer;

/**
 * Notices when small reads of kept paths miss the page cache, and has threads to wait for many of them at once. They are
 * its own, so that commits never lack one. Thread-safe.
 */
public final class SlowReads {
    private static final int THREADS = 24;
    private static final int SMALL_READ_BYTES = 16 << 10;

    /** Such a read takes a few microseconds from memory, and over this from any disk. */
    private static final long SLOW_NANOS = 40_000;

    private static final int ALL = 1 << 30;

    /** Several plans' worth, since each plan ends by reading again, quickly, all that it has paged in. */
    private static final int REMEMBERED_READS = 1 << 15;

    /** From about here, waiting for the slow ones in turn costs more than reading all of them twice. */
    private static final int SLOW_SHARE = ALL / 32;

    private final WaitingThreads threads = new WaitingThreads(Platform.system(), THREADS);

    /** A moving average. A race only spoils a guess. */
    private int slowShare;

    SlowReads() {}

    public void note(int bytes, long nanos) {
        int before = slowShare;
        int after = before + ((nanos > SLOW_NANOS ? ALL : 0) - before) / REMEMBERED_READS;
        if (bytes <= SMALL_READ_BYTES && after != before) {
            slowShare = after;
        }
    }

    public boolean areCommon() {
        return slowShare > SLOW_SHARE;
    }

    /** Runs {@code job} for each index, with the caller taking part, and waits. */
    public void forEach(int count, IntConsumer job) {
        threads.forEach(count, job);
    }
}
