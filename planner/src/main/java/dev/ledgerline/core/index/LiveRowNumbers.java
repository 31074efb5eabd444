package dev.ledgerline.core.index;

import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Part;

/** Where a run's live rows lie once its dead rows are dropped. Immutable. */
final class LiveRowNumbers {
    private static final int ROWS_PER_WORD = Integer.SIZE;

    /** A bit for each dead row, under the count of dead rows in earlier words, so that a row costs one cache miss. */
    private final long[] words;

    LiveRowNumbers(MaskedRun run) {
        int rows = run.run().rows();
        words = new long[rows / ROWS_PER_WORD + 1];
        for (int from = 0; from < rows; from += Part.MAX_ROWS) {
            run.dead()
                    .within(from, Math.min(rows, from + Part.MAX_ROWS))
                    .forEach((int row) -> words[row / ROWS_PER_WORD] |= 1L << (row % ROWS_PER_WORD));
        }
        long dead = 0;
        for (int i = 0; i < words.length; i++) {
            int own = Long.bitCount(words[i]);
            words[i] |= dead << Integer.SIZE;
            dead += own;
        }
    }

    static long bytesFor(int rows) {
        return (long) Long.BYTES * (rows / ROWS_PER_WORD + 1);
    }

    /** Negative for a dead row. */
    int newRowOf(int row) {
        long word = words[row / ROWS_PER_WORD];
        int bit = row % ROWS_PER_WORD;
        int deadBefore = (int) (word >>> Integer.SIZE) + Long.bitCount(word & ((1L << bit) - 1));
        return (row - deadBefore) | -(int) ((word >>> bit) & 1);
    }
}
