package dev.ledgerline.core.scan.index;

import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.scan.interval.FacetReader;
import dev.ledgerline.core.scan.interval.FacetStreams;
import dev.ledgerline.core.scan.interval.Intervals;
import dev.ledgerline.core.scan.interval.Stem;
import dev.ledgerline.core.store.CacheFile;
import java.util.BitSet;

/**
 * Builds one index. It orders as many rows at a time as its memory holds, and all such batches go under one root: less
 * memory means a few more pages to read per search, and no spill.
 */
final class IndexBuilder {
    private static final int PARTS_AHEAD = 4;

    private final Section section;
    private final FacetStreams streams;
    private final Stem stem;
    private final TreeWriter tree;
    private final Runnable betweenSlices;
    private final FacetReader reader;
    private final int[] chosen = new int[FacetReader.MOST_BLOCK_ROWS];
    private final Intervals batch;
    private final Page leaf;
    private final CurveOrder curve;

    /** The batch's rows that have no interval. They keep their places, so that a place gives the row. */
    private final BitSet absent = new BitSet();

    private int batchFirstRow;

    IndexBuilder(Section section, IndexKey key, CacheFile file, Workspace.Batch room, Runnable betweenSlices) {
        this.section = section;
        this.streams = key.streams();
        this.stem = Stem.of(streams, section.run());
        this.tree = new TreeWriter(file, streams, ColumnIndex.sealOf(key));
        this.betweenSlices = betweenSlices;
        this.leaf = new Page(streams.newIntervals());
        this.batch = room.intervals();
        this.curve = room.curve();
        this.reader = room.reader();
    }

    /** Returns false if the disk had no room. */
    boolean build() {
        Run run = section.run();
        int lastPart = run.partOf(section.endRow() - 1);
        int firstPart = run.partOf(section.firstRow());
        int announced = firstPart;
        for (int number = firstPart; number <= lastPart && !tree.hasFailed(); number++) {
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
        if (leaf.size() > 0) {
            tree.add(leaf);
        }
        tree.finish();
        return !tree.hasFailed();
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
        if (!batch.hasRoomFor(intervals, from, to) || batch.size() + to - from > curve.capacity()) {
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

    /** Leaves the last leaf open, so that all but the index's last are full and three levels are enough. */
    private void writeBatch() {
        int present = batch.size() - absent.cardinality();
        if (present > 0) {
            int[] order = curve.sort(batch, absent, betweenSlices);
            for (int from = 0; from < present; ) {
                from = fillLeaf(order, from, present);
                if (leaf.size() == Page.MOST_ENTRIES) {
                    tree.add(leaf);
                }
            }
        }
        batch.clear();
        absent.clear();
    }

    /** Returns the first place in the order that did not fit. */
    private int fillLeaf(int[] order, int from, int to) {
        int count = Math.min(to - from, Page.MOST_ENTRIES - leaf.size());
        for (int i = 0; i < count; i++) {
            leaf.targets[leaf.size() + i] = (long) batchFirstRow + order[from + i];
        }
        leaf.intervals.addChosen(batch, order, from, from + count);
        return from + count;
    }
}
