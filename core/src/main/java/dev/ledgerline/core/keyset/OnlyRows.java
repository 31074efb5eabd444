package dev.ledgerline.core.keyset;

import dev.ledgerline.core.index.Section;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowMask;
import org.roaringbitmap.RoaringBitmap;

/** A mask that hides all rows but {@code kept}, which lie in {@code section}, and which nobody changes. */
record OnlyRows(Section section, RoaringBitmap kept) implements RowMask {

    static MaskedRun of(Section section, RoaringBitmap kept) {
        return new MaskedRun(section.run(), new OnlyRows(section, kept));
    }

    @Override
    public int count() {
        return section.run().rows() - kept.getCardinality();
    }

    @Override
    public int liveFrom() {
        return section.firstRow();
    }

    @Override
    public int liveUntil() {
        return section.endRow();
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
