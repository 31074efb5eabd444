package dev.ledgerline.core.run.merge;

import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowMask;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Steps through the rows of a run that are not dead, holding the dead ones of only a stretch at a time. */
final class LiveCursor {
    private static final int STRETCH_ROWS = 1 << 16;
    private static final IntIterator NO_ROWS = new RoaringBitmap().getIntIterator();

    final EntryCursor entries;
    private final RowMask mask;
    private final int rows;

    private IntIterator dead = NO_ROWS;
    private int nextDead = -1;
    private int stretchEnd;
    private int next;

    LiveCursor(MaskedRun input, int readAheadBytes) {
        entries = input.run().entries(readAheadBytes);
        mask = input.dead();
        rows = input.run().rows();
        stretchEnd = mask.count() == 0 ? rows : 0;
    }

    boolean advance() {
        while (next < rows) {
            if (next == stretchEnd) {
                stretchEnd = next + Math.min(STRETCH_ROWS, rows - next);
                dead = mask.within(next, stretchEnd).getIntIterator();
                passDead();
            }
            int row = next++;
            if (row != nextDead) {
                entries.seek(row);
                return true;
            }
            passDead();
        }
        return false;
    }

    private void passDead() {
        nextDead = dead.hasNext() ? dead.next() : -1;
    }
}
