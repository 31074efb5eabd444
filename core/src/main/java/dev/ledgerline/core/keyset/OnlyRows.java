package dev.ledgerline.core.keyset;

import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.run.Run;
import org.roaringbitmap.RoaringBitmap;

/** A mask that hides all rows but {@code kept}, which nobody changes. It is as small as they are few. */
record OnlyRows(int runRows, RoaringBitmap kept) implements RowMask {

    static MaskedRun of(Run run, RoaringBitmap kept) {
        return new MaskedRun(run, new OnlyRows(run.rows(), kept));
    }

    @Override
    public int count() {
        return runRows - kept.getCardinality();
    }

    @Override
    public void removeFrom(RoaringBitmap rows) {
        rows.and(kept);
    }

    @Override
    public RoaringBitmap within(int fromRow, int toRow) {
        return RoaringBitmap.andNot(RoaringBitmap.bitmapOfRange(fromRow, toRow), kept);
    }
}
