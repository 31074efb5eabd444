package dev.ledgerline.core.keyset;

import dev.ledgerline.core.index.Section;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.run.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/** A mask that hides all but some rows of each section of a run, and fetches those when asked. Filled before it is shared. */
final class SectionedRows implements RowMask {
    private record Kept(Section section, Supplier<RoaringBitmap> rows) {}

    private final List<Kept> sections = new ArrayList<>();
    private int hidden;

    SectionedRows(Run run) {
        this.hidden = run.rows();
    }

    void keep(Section section, int count, Supplier<RoaringBitmap> rows) {
        sections.add(new Kept(section, rows));
        hidden -= count;
    }

    @Override
    public int count() {
        return hidden;
    }

    @Override
    public void removeFrom(RoaringBitmap rows) {
        RoaringBitmap live = new RoaringBitmap();
        for (Kept kept : sections) {
            if (rows.intersects(kept.section.firstRow(), kept.section.endRow())) {
                live.or(RoaringBitmap.and(rows, kept.rows.get()));
            }
        }
        rows.and(live);
    }

    @Override
    public RoaringBitmap within(int fromRow, int toRow) {
        RoaringBitmap live = RoaringBitmap.bitmapOfRange(fromRow, toRow);
        removeFrom(live);
        return RoaringBitmap.flip(live, (long) fromRow, toRow);
    }
}
