package dev.ledgerline.core.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The branch and the leaf of an index that one search after another reads. Files that lack the statistic lie together
 * and pass every condition, so on a large table half of all reads are of those two. Thread-safe, since what it holds is
 * immutable and a race only loses some of it.
 */
final class RepeatedPages {
    private static final int LONGEST_BYTES = 4096;
    private static final int REMEMBERED_READS = 8;

    static final int MOST_BYTES = 2 * LONGEST_BYTES + 256;

    /** A smaller cache needs the room for dead rows and page indexes, which cost far more to read again. */
    private static final long SMALLEST_CACHE_BYTES = 128L << 20;

    @SuppressWarnings("ArrayRecordComponent")
    private record Kept(long offset, byte[] bytes) {}

    private final long[] recentOffsets = new long[REMEMBERED_READS];
    private int reads;
    private @Nullable Kept branch;
    private @Nullable Kept leaf;

    /** A small index has too few pages for this to save much. */
    static boolean suit(long indexBytes, long cacheBytes) {
        return indexBytes > 64L * MOST_BYTES && cacheBytes >= SMALLEST_CACHE_BYTES;
    }

    /** Returns false unless it has just this range. */
    boolean read(boolean isLeaf, long offset, byte[] into, int length) {
        Kept kept = isLeaf ? leaf : branch;
        if (kept == null || kept.offset != offset || kept.bytes.length != length) {
            return false;
        }
        System.arraycopy(kept.bytes, 0, into, 0, length);
        remember(offset);
        return true;
    }

    /** A range that is read again soon takes the place of one that has not been. */
    void noteRead(boolean isLeaf, long offset, byte[] bytes, int length) {
        Kept kept = isLeaf ? leaf : branch;
        if (length <= LONGEST_BYTES && isRecent(offset) && (kept == null || !isRecent(kept.offset))) {
            Kept repeated = new Kept(offset, Arrays.copyOf(bytes, length));
            if (isLeaf) {
                leaf = repeated;
            } else {
                branch = repeated;
            }
        }
        remember(offset);
    }

    private void remember(long offset) {
        recentOffsets[reads++ & (REMEMBERED_READS - 1)] = offset + 1;
    }

    private boolean isRecent(long offset) {
        for (long recent : recentOffsets) {
            if (recent == offset + 1) {
                return true;
            }
        }
        return false;
    }
}
