package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.lookup.KeyBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Tells which of a row of small inline runs hold a path, without opening them. The row only grows, so all states between
 * two changes of layout share it, and each knows how many of its runs are its own. Thread-safe.
 */
final class InlinePaths {
    /** So that a run's cells take no more memory than is counted for it once it is opened. */
    private static final int MOST_ROWS = 256;

    /** Fewer runs are asked one by one. */
    private static final int FEWEST_RUNS = 16;

    private final List<RunRef> runs;

    /** A hash table, at most half full. A cell has a path's hash above the number of its run, which counts from 1. */
    private long[] cells = new long[0];

    private int usedCells;
    private int enteredRuns;

    InlinePaths(List<RunRef> runs) {
        this.runs = new ArrayList<>(runs);
    }

    static boolean takes(RunRef run) {
        return run.isInline() && run.rows() <= MOST_ROWS;
    }

    /** A row of the first {@code count} runs and {@code next}. It is this one, unless another state has gone on from there. */
    synchronized InlinePaths plus(int count, RunRef next) {
        InlinePaths row = count == runs.size() ? this : new InlinePaths(runs.subList(0, count));
        row.runs.add(next);
        return row;
    }

    /** The first {@code count} runs, without nearly all that hold none of {@code keys}. */
    synchronized List<RunRef> thatMayHold(int count, KeyBatch keys) {
        if (count < FEWEST_RUNS) {
            return List.copyOf(runs.subList(0, count));
        }
        while (enteredRuns < count) {
            enterNextRun();
        }
        BitSet holders = new BitSet(0);
        for (int key = 0; key < keys.size(); key++) {
            int hash = (int) keys.hashes()[key];
            for (int at = wrap(hash); cells[at] != 0; at = wrap(at + 1)) {
                if (hashIn(cells[at]) == hash && (int) cells[at] <= count) {
                    holders.set((int) cells[at] - 1);
                }
            }
        }
        return holders.isEmpty()
                ? List.of()
                : holders.stream().mapToObj(runs::get).toList();
    }

    private void enterNextRun() {
        int[] hashes = runs.get(enteredRuns).inlinePathHashes();
        enteredRuns++;
        usedCells += hashes.length;
        if (2 * usedCells >= cells.length) {
            long[] old = cells;
            cells = new long[Integer.highestOneBit(Math.max(usedCells, runs.size())) << 2];
            for (long cell : old) {
                if (cell != 0) {
                    put(cell);
                }
            }
        }
        for (int hash : hashes) {
            put(((long) hash << Integer.SIZE) | enteredRuns);
        }
    }

    private void put(long cell) {
        int at = wrap(hashIn(cell));
        while (cells[at] != 0) {
            at = wrap(at + 1);
        }
        cells[at] = cell;
    }

    private int wrap(int position) {
        return position & (cells.length - 1);
    }

    private static int hashIn(long cell) {
        return (int) (cell >> Integer.SIZE);
    }
}
