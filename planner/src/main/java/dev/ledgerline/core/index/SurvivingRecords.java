package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.Intervals;
import dev.ledgerline.core.interval.PackedIntervals;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.PackedNumbers;

/**
 * The records of an index whose rows are live, for the run that holds just those rows. They are already packed and in
 * order, so nothing is sorted, spilled or read from a run. For one thread.
 */
final class SurvivingRecords implements IndexContent {
    /** Each batch ends with a leaf that is not full, and should fit the processor's cache. */
    private static final int BATCH_BYTES = 384 << 10;

    /** A batch with its intervals, and the buffers for pages. */
    static final long FIXED_BYTES = 2 << 20;

    private final ColumnIndex index;
    private final LiveRowNumbers renumbering;
    private final Records batch;
    private final Records unbounded;

    // The open leaf, and the places, new rows and intervals of its live entries.
    private final PackedIntervals packedKeys;
    private final PackedNumbers[] partitionIds;
    private final int[] places = new int[LeafReader.MOST_ENTRIES];
    private final int[] rows = new int[LeafReader.MOST_ENTRIES];
    private final Intervals keys;

    SurvivingRecords(ColumnIndex index, LiveRowNumbers renumbering) {
        this.index = index;
        this.renumbering = renumbering;
        this.partitionIds = new PackedNumbers[index.head.partitions.size()];
        this.batch = new Records(index.column().newIntervals(), partitionIds.length, new ByteSink(0));
        this.unbounded = new Records(index.column().newIntervals(), partitionIds.length, new ByteSink(0));
        this.packedKeys = PackedIntervals.create(index.column().hasByteKeys());
        this.keys = index.column().newIntervals();
    }

    void addTo(TreeWriter tree, Runnable betweenSlices) {
        for (byte[] leaf : index.head.unbounded) {
            read(new ByteSource().wrap(leaf, 0, leaf.length - ByteSource.SLACK_BYTES), unbounded);
        }
        new IndexReader().forEachLeaf(index, leaf -> {
            read(leaf, batch);
            if (batch.bytes.size >= BATCH_BYTES) {
                tree.addInOrder(batch, betweenSlices);
                batch.clear();
            }
        });
        tree.addInOrder(batch, betweenSlices);
    }

    private void read(ByteSource leaf, Records into) {
        int count = leaf.readCount(LeafReader.MOST_ENTRIES);
        packedKeys.open(leaf, count);
        int live = findLive(PackedNumbers.readFrom(leaf, count), count);
        keys.clear();
        packedKeys.copyTo(keys, places, live);
        for (int column = 0; column < partitionIds.length; column++) {
            partitionIds[column] = PackedNumbers.readFrom(leaf, count);
        }
        LeafEntries entries = LeafEntries.readFrom(leaf, count);
        for (int i = 0; i < live; i++) {
            into.begin(rows[i]);
            addEntry(leaf.bytes, entries, places[i], into);
            into.end(keys, i);
        }
    }

    private int findLive(PackedNumbers oldRows, int count) {
        for (int place = 0; place < count; place++) {
            rows[place] = renumbering.newRowOf((int) oldRows.get(place));
        }
        int live = 0;
        for (int place = 0; place < count; place++) {
            places[live] = place;
            rows[live] = rows[place];
            live += ~rows[place] >>> (Integer.SIZE - 1);
        }
        return live;
    }

    private void addEntry(byte[] page, LeafEntries entries, int place, Records into) {
        for (int column = 0; column < partitionIds.length; column++) {
            into.setPartitionId(column, (int) partitionIds[column].get(place));
        }
        int pathCode = (int) entries.pathCodes().get(place);
        int codeAndFlags = (int) entries.partitionCodes().get(place);
        into.bytes.write(
                page, entries.textStart(place), LeafReader.textBytes(index.head.shapes, pathCode, codeAndFlags));
        into.setEntry(entries.sizes().get(place), entries.times().get(place), pathCode, codeAndFlags);
    }

    @Override
    public void writeLegend(ByteSink head) {
        index.head.copyLegendTo(head);
    }

    @Override
    public Records unbounded() {
        return unbounded;
    }
}
