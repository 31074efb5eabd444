package dev.ledgerline.core.index;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.interval.Intervals;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/** Writes an index file from batches of intervals: each is put in order, and cut into leaves. For one thread. */
final class BatchWriter {
    private final TreeWriter tree;
    private final Intervals batch;
    private final CurveOrder curve;
    private final Runnable betweenSlices;
    private final Page leaf;
    private int batches;

    BatchWriter(IndexKey key, CacheFile file, Workspace.Batch room, Runnable betweenSlices) {
        this.tree = new TreeWriter(file, key.streams(), ColumnIndex.sealOf(key));
        this.batch = room.intervals();
        this.curve = room.curve();
        this.betweenSlices = betweenSlices;
        this.leaf = new Page(key.streams().newIntervals());
    }

    /**
     * Empties the batch. Leaves the last leaf open, so that all but the index's last are full and three levels are
     * enough.
     *
     * @param rowOf gives the row of an interval's number in the batch
     */
    void writeBatch(BitSet leftOut, IntUnaryOperator rowOf) {
        int count = batch.size() - leftOut.cardinality();
        if (count > 0) {
            int[] order = curve.sort(batch, leftOut, betweenSlices);
            for (int from = 0; from < count; ) {
                from = fillLeaf(order, from, count, rowOf);
                if (leaf.size() == Page.MOST_ENTRIES) {
                    tree.add(leaf);
                }
            }
            batches++;
        }
        batch.clear();
    }

    /** Returns the first place in the order that did not fit. */
    private int fillLeaf(int[] order, int from, int to, IntUnaryOperator rowOf) {
        int count = Math.min(to - from, Page.MOST_ENTRIES - leaf.size());
        for (int i = 0; i < count; i++) {
            leaf.targets[leaf.size() + i] = rowOf.applyAsInt(order[from + i]);
        }
        leaf.intervals.addChosen(batch, order, from, from + count);
        return from + count;
    }

    int batches() {
        return batches;
    }

    /** Whether the disk has refused a write, so that going on is pointless. */
    boolean hasFailed() {
        return tree.hasFailed();
    }

    /** Returns false if the disk had no room. */
    boolean finish() {
        if (leaf.size() > 0) {
            tree.add(leaf);
        }
        tree.finish();
        return !tree.hasFailed();
    }
}
