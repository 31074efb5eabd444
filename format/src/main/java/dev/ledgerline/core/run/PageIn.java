package dev.ledgerline.core.run;

import dev.ledgerline.core.cache.CachedObject;
import dev.ledgerline.core.disk.SlowReads;
import dev.ledgerline.core.run.codec.RunFormat;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads the pages of scattered rows from their local copies, many at once, only so that the page cache has them. A disk
 * serves dozens of reads in the time of one. For one thread, and one use.
 */
public final class PageIn {
    private record Segment(Run run, int part, RoaringBitmap rows, int firstRow, int endRow, CachedObject copy) {}

    private final List<Segment> segments = new ArrayList<>();

    /** The rows must not change until {@link #await} returns. */
    public void addRows(Run run, RoaringBitmap rows) {
        for (long next = run.isRemote() ? rows.nextValue(0) : -1; next >= 0; ) {
            int row = (int) next;
            int part = run.partOf(row);
            int first = run.partFirstRow(part);
            int end = first
                    + Math.min(
                            run.partRows(part), ((row - first) / RunFormat.SEGMENT_ROWS + 1) * RunFormat.SEGMENT_ROWS);
            CachedObject copy = run.object(part).cached();
            if (copy != null && copy.isKept()) {
                segments.add(new Segment(run, part, rows, row, end, copy));
            }
            next = rows.nextValue(end);
        }
    }

    public void await(SlowReads reads) {
        reads.forEach(segments.size(), i -> read(segments.get(i)));
    }

    private static void read(Segment segment) {
        Part part = segment.run.part(segment.part);
        PageIndex pages = part.pageIndex();
        for (long row = segment.firstRow; row >= 0 && row < segment.endRow; ) {
            int page = ((int) row - part.firstRow()) / RunFormat.PAGE_ROWS;
            byte[] bytes = new byte[pages.length(page)];
            segment.copy.readKept(pages.offset(page), bytes, 0, bytes.length);
            row = segment.rows.nextValue(part.firstRow() + (page + 1) * RunFormat.PAGE_ROWS);
        }
    }
}
