package dev.ledgerline.core.log.snapshot;

import dev.ledgerline.core.run.RowMask;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BitmapContainer;
import org.roaringbitmap.Container;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/**
 * All of a stored bitmap. An index asks for rows in no order, so each dense stretch of 65,536 rows is also at hand as
 * plain words, which are mostly the bitmap's own. Immutable.
 */
final class WholeRows implements SavedRows {
    private static final int WORDS = (1 << Character.SIZE) / Long.SIZE;

    /** From here on, words take at most eight times the memory of a list of rows. */
    private static final int DENSE_BYTES = 1 << 10;

    private static final long[] NO_ROWS = new long[WORDS];

    private final RoaringBitmap dead = new RoaringBitmap();

    /** By the rows' high bits. Null where only the container says. */
    private final long[] @Nullable [] words;

    private final Container[] containers;
    private final long retainedBytes;

    WholeRows(RoaringBitmap rows) {
        int stretches = rows.isEmpty() ? 0 : 1 + (rows.last() >>> Character.SIZE);
        words = new long[stretches][];
        containers = new Container[stretches];
        Arrays.fill(words, NO_ROWS);
        long extraBytes = (long) stretches * Long.BYTES;
        for (ContainerPointer at = rows.getContainerPointer(); at.getContainer() != null; at.advance()) {
            Container container = at.getContainer();
            long[] plain = container.getArraySizeInBytes() < DENSE_BYTES ? null : new long[WORDS];
            if (plain != null) {
                container.copyBitmapTo(plain, 0);
                container = at.isBitmapContainer() ? new BitmapContainer(plain, at.getCardinality()) : container;
                extraBytes += at.isBitmapContainer() ? 0 : WORDS * Long.BYTES;
            }
            words[at.key()] = plain;
            containers[at.key()] = container;
            dead.append(at.key(), container);
        }
        retainedBytes = dead.getLongSizeInBytes() + extraBytes;
    }

    @Override
    public RoaringBitmap among(RoaringBitmap rows) {
        return RoaringBitmap.and(dead, rows);
    }

    /** See {@link dev.ledgerline.core.run.RowMask#strikeOut}. No branch depends on a word, so the cache misses overlap. */
    void strikeOut(int[] rows, int count) {
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            int stretch = row >>> Character.SIZE;
            long[] plain = stretch < words.length ? words[stretch] : NO_ROWS;
            if (plain != null) {
                rows[i] = row | -(int) ((plain[(row >>> 6) & (WORDS - 1)] >>> row) & 1);
            } else if (containers[stretch].contains((char) row)) {
                rows[i] = RowMask.STRUCK_OUT;
            }
        }
    }

    @Override
    public long retainedBytes() {
        return retainedBytes;
    }
}
