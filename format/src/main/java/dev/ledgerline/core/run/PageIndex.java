package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.Retained;
import dev.ledgerline.core.run.codec.RunFormat;
import java.util.Arrays;

/** Where a part's entry pages lie. The pages of a segment follow one another. */
final class PageIndex implements Retained {
    private static final int LONGEST_PAGE_BYTES = RunFormat.PAGE_ROWS * (RunFormat.MAX_PATH_BYTES + 64);

    private final long[] segmentOffsets = new long[RunFormat.PART_ROWS / RunFormat.SEGMENT_ROWS];
    /** Where each page ends, counted from the start of its segment. */
    private int[] ends;

    private int pages;

    PageIndex(int expectedPages) {
        ends = new int[expectedPages];
    }

    void add(long offset, int length) {
        if (pages == ends.length) {
            ends = Arrays.copyOf(ends, pages * 2);
        }
        if (startsSegment(pages)) {
            segmentOffsets[pages / RunFormat.SEGMENT_PAGES] = offset;
        }
        ends[pages] = start(pages) + length;
        pages++;
    }

    long offset(int page) {
        return segmentOffsets[page / RunFormat.SEGMENT_PAGES] + start(page);
    }

    int length(int page) {
        return ends[page] - start(page);
    }

    /** The bytes of the pages that follow this one in its segment. */
    int bytesAfter(int page) {
        return ends[Math.min(pages - 1, page | (RunFormat.SEGMENT_PAGES - 1))] - ends[page];
    }

    /** The bytes from the start of one page to the end of another in the same segment. */
    int bytesThrough(int first, int last) {
        return ends[last] - start(first);
    }

    private int start(int page) {
        return startsSegment(page) ? 0 : ends[page - 1];
    }

    private static boolean startsSegment(int page) {
        return page % RunFormat.SEGMENT_PAGES == 0;
    }

    @Override
    public long retainedBytes() {
        return 192 + 4L * ends.length;
    }

    void writeTo(ByteSink out) {
        for (int page = 0; page < pages; page++) {
            if (startsSegment(page)) {
                out.writeVarint(offset(page));
            }
            out.writeVarint(length(page));
        }
    }

    static PageIndex readFrom(ByteSource in, int pages) {
        PageIndex index = new PageIndex(pages);
        for (int page = 0; page < pages; page++) {
            index.add(startsSegment(page) ? in.readVarint() : 0, in.readCount(LONGEST_PAGE_BYTES));
        }
        return index;
    }
}
