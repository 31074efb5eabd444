package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.FacetReader;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.Intervals;
import dev.ledgerline.core.interval.Stem;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.Run;
import java.util.BitSet;

/** Feeds a section's intervals to an index file, as many at a time as the memory holds. For one thread. */
final class IndexBuilder {
    private static final int PARTS_AHEAD = 4;

    private final Section section;
    private final FacetStreams streams;
    private final Stem stem;
    private final BatchWriter writer;
    private final Runnable betweenSlices;
    private final FacetReader reader;
    private final int[] chosen = new int[FacetReader.MOST_BLOCK_ROWS];
    private final Intervals batch;
    private final Workspace.Batch room;

    /** The batch's rows that have no interval. They keep their places, so that a place gives the row. */
    private final BitSet absent = new BitSet();

    private int batchFirstRow;

    IndexBuilder(Section section, IndexKey key, BatchWriter writer, Workspace.Batch room, Runnable betweenSlices) {
        this.section = section;
        this.streams = key.streams();
        this.stem = Stem.of(streams, section.run());
        this.writer = writer;
        this.betweenSlices = betweenSlices;
        this.batch = room.intervals();
        this.room = room;
        this.reader = room.reader();
    }

    /** Returns false if the disk had no room. */
    boolean build() {
        Run run = section.run();
        int lastPart = run.partOf(section.endRow() - 1);
        int firstPart = run.partOf(section.firstRow());
        int announced = firstPart;
        for (int number = firstPart; number <= lastPart && !writer.hasFailed(); number++) {
            while (announced <= Math.min(lastPart, number + PARTS_AHEAD)) {
                streams.prefetch(run.part(announced++));
            }
            Part part = run.part(number);
            for (int block = 0; block < part.blockCount(); block++) {
                addBlock(part, block);
            }
            betweenSlices.run();
        }
        writeBatch();
        return writer.finish();
    }

    private void addBlock(Part part, int block) {
        int firstRow = part.blockFirstRow(block);
        int from = Math.max(0, section.firstRow() - firstRow);
        int to = Math.min(part.blockRows(block), section.endRow() - firstRow);
        if (to <= from) {
            return;
        }
        for (int row = from; row < to; row++) {
            chosen[row - from] = row;
        }
        int present = reader.keepPresent(streams, part, block, chosen, to - from);
        Intervals intervals = reader.read(streams, part, block);
        stem.cutFrom(intervals);
        if (!room.fits(intervals, from, to)) {
            writeBatch();
        }
        if (batch.size() == 0) {
            batchFirstRow = firstRow + from;
        }
        if (present < to - from) {
            absent.set(batch.size(), batch.size() + to - from);
            for (int i = 0; i < present; i++) {
                absent.clear(batch.size() + chosen[i] - from);
            }
        }
        batch.addRange(intervals, from, to);
    }

    private void writeBatch() {
        int firstRow = batchFirstRow;
        writer.writeBatch(absent, number -> firstRow + number);
        absent.clear();
    }
}
