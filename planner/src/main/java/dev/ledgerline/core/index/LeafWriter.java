package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.Intervals;
import dev.ledgerline.core.run.codec.BitPacking;
import dev.ledgerline.core.run.codec.ByteSink;

/** Writes what a {@link LeafReader} reads. For one thread. */
final class LeafWriter {
    private static final int MOST_RECORD_BYTES = 32 << 10;

    /** Those of the last leaf. */
    final Intervals keys;

    final boolean withEntries;

    private final long[] rows = new long[LeafReader.MOST_ENTRIES];
    private final long[] sizes = new long[LeafReader.MOST_ENTRIES];
    private final long[] times = new long[LeafReader.MOST_ENTRIES];
    private final long[] pathCodes = new long[LeafReader.MOST_ENTRIES];
    private final long[] partitionCodes = new long[LeafReader.MOST_ENTRIES];
    private final long[] numbers = new long[LeafReader.MOST_ENTRIES];

    LeafWriter(FacetStreams column, boolean withEntries) {
        this.withEntries = withEntries;
        keys = column.newIntervals();
    }

    /** Writes as many of the records from {@code order[from]} on as make a leaf, and counts them. */
    int write(Records records, int[] order, int from, ByteSink out) {
        int count = 0;
        int most = Math.min(LeafReader.MOST_ENTRIES, records.count() - from);
        for (int bytes = 0; count < most && bytes < MOST_RECORD_BYTES; count++) {
            bytes += records.length(order[from + count]);
        }
        keys.clear();
        keys.addChosen(records.keys, order, from, from + count);
        for (int i = 0; i < count; i++) {
            rows[i] = records.row(order[from + i]);
        }
        out.writeVarint(count);
        keys.pack(out);
        BitPacking.write(rows, count, out);
        for (int column = 0; column < records.partitionColumns; column++) {
            for (int i = 0; i < count; i++) {
                numbers[i] = records.partitionId(order[from + i], column);
            }
            BitPacking.write(numbers, count, out);
        }
        if (withEntries) {
            writeEntries(records, order, from, count, out);
        }
        return count;
    }

    private void writeEntries(Records records, int[] order, int from, int count, ByteSink out) {
        for (int i = 0; i < count; i++) {
            int number = order[from + i];
            sizes[i] = records.size(number);
            times[i] = records.modificationTime(number);
            pathCodes[i] = records.pathCode(number);
            partitionCodes[i] = records.partitionCodeAndFlags(number);
        }
        int entriesStart = out.size;
        BitPacking.write(sizes, count, out);
        BitPacking.write(times, count, out);
        BitPacking.write(pathCodes, count, out);
        BitPacking.write(partitionCodes, count, out);
        writeTexts(records, order, from, count, out);
        out.writeInt(out.size - entriesStart);
    }

    /** An entry's texts start near a multiple of the mean length, and exactly there if all are as long. */
    private void writeTexts(Records records, int[] order, int from, int count, ByteSink out) {
        int bytes = 0;
        for (int i = 0; i < count; i++) {
            numbers[i] = bytes;
            bytes += records.textBytes(order[from + i]);
        }
        long mean = bytes / count;
        for (int i = 0; i < count; i++) {
            numbers[i] -= i * mean;
        }
        out.writeVarint(mean);
        BitPacking.write(numbers, count, out);
        for (int i = from; i < from + count; i++) {
            out.write(records.bytes.bytes, records.textStart(order[i]), records.textBytes(order[i]));
        }
    }
}
