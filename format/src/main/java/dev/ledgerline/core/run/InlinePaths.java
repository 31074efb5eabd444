package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.Hashes;
import dev.ledgerline.core.run.lookup.KeyBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Rules out most of a long list of inline runs without opening them.
 *
 * <p>It is a Bloom filter of numbers instead of bits. Runs are numbered as they are first met, and each path writes its
 * run's number to a few cells. A run cannot hold a path if one of that path's cells is lower than its number. So nothing
 * is ever taken out: the numbers of runs that have left the tail are too low to matter. Thread-safe.
 */
final class InlinePaths {
    /** For 20,000 paths, one key in a hundred is taken for one of them. */
    private static final int CELL_BITS = 18;

    private static final int CELLS_PER_PATH = 3;

    private final AtomicIntegerArray cells = new AtomicIntegerArray(1 << CELL_BITS);

    /** Every run up to this number has written all its cells. */
    private volatile int newest;

    boolean isExhausted() {
        return newest > Integer.MAX_VALUE / 2;
    }

    /** {@code runs} without some inline ones that hold none of {@code keys}. */
    @SuppressWarnings("ReferenceEquality")
    List<RunRef> narrow(List<RunRef> runs, KeyBatch keys) {
        int complete = newest;
        int lastPossible = lastPossible(keys);
        List<RunRef> left = new ArrayList<>();
        for (int i = 0, count = runs.size(); i < count; i++) {
            RunRef run = runs.get(i);
            InlinePaths index = run.index;
            if (index == null) {
                add(run);
            }
            if (index != this || run.numberInIndex <= lastPossible || run.numberInIndex > complete) {
                left.add(run);
            }
        }
        return left;
    }

    private int lastPossible(KeyBatch keys) {
        int last = 0;
        for (int key = 0; key < keys.size(); key++) {
            int lowest = Integer.MAX_VALUE;
            for (int i = 0; i < CELLS_PER_PATH; i++) {
                lowest = Math.min(lowest, cells.get(cell(keys.hashes()[key], i)));
            }
            last = Math.max(last, lowest);
        }
        return last;
    }

    private void add(RunRef ref) {
        Run run = ref.inlineRun();
        if (run == null) {
            return;
        }
        long[] hashes = new long[run.rows()];
        for (EntryCursor entries = run.entries(0); entries.advance(); ) {
            hashes[entries.row()] = Hashes.of(entries.pathBytes(), 0, entries.pathLength());
        }
        int number = write(hashes);
        synchronized (ref) {
            if (ref.index == null) {
                ref.numberInIndex = number;
                ref.index = this;
            }
        }
    }

    private synchronized int write(long[] hashes) {
        int number = newest + 1;
        for (long hash : hashes) {
            for (int i = 0; i < CELLS_PER_PATH; i++) {
                cells.lazySet(cell(hash, i), number);
            }
        }
        newest = number;
        return number;
    }

    private static int cell(long hash, int index) {
        return (int) (hash >>> (index * CELL_BITS)) & ((1 << CELL_BITS) - 1);
    }
}
