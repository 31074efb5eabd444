package dev.ledgerline.core.run.merge;

import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.codec.ShortBytes;

/**
 * Offset-value coding: a path as one number that says where it first differs from a lower path, and what it holds
 * there. Of two paths with codes against the same one, that with the lower code is lower, and the other's code holds
 * against it too. Only equal codes decide nothing.
 *
 * <p>Paths are cut into steps of six bytes. From the top, a code has the step, counted down; its bytes, padded with
 * zeros; and how many they are.
 */
final class OffsetCode {
    /** The path equals the one before. */
    static final long SAME = 0;
    /** Above the code of any path. */
    static final long EXHAUSTED = Long.MAX_VALUE;

    private static final int STEP_BYTES = 6;
    private static final int COUNT_BITS = 3;
    private static final int STEPS = RunFormat.MAX_PATH_BYTES / STEP_BYTES + 1;

    private OffsetCode() {}

    /** Against a path below all others. */
    static long first(EntryCursor entry) {
        return of(entry.pathBytes(), entry.pathLength(), 0);
    }

    /** Against a path that is not above the entry's. */
    static long after(byte[] lower, int lowerLength, EntryCursor entry) {
        byte[] path = entry.pathBytes();
        int length = entry.pathLength();
        int shared = ShortBytes.sharedPrefix(lower, 0, lowerLength, path, 0, length);
        return shared == length ? SAME : of(path, length, shared / STEP_BYTES);
    }

    private static long of(byte[] path, int length, int step) {
        int start = step * STEP_BYTES;
        int count = Math.min(STEP_BYTES, length - start);
        long bytes =
                Long.reverseBytes(ShortBytes.firstWord(path, start, count)) >>> ((Long.BYTES - STEP_BYTES) * Byte.SIZE);
        return ((long) (STEPS - step) << (STEP_BYTES * Byte.SIZE) | bytes) << COUNT_BITS | count;
    }
}
