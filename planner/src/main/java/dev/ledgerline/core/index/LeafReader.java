package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.PackedIntervals;
import dev.ledgerline.core.interval.Sieve;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.PackedNumbers;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads leaves where they lie. A leaf has what a search needs, which are intervals, row numbers and partition ids, and
 * then the entries. All are packed columns, so any one entry can be read alone. For one thread.
 */
final class LeafReader {
    static final int MOST_ENTRIES = 128;

    /** An entry's flags lie below the code of its partition values. */
    static final int FLAG_BITS = Integer.bitCount(RowBatch.ALL_FLAGS);

    /** The places in the leaf of the entries that the last search found. */
    final int[] places = new int[MOST_ENTRIES];

    /** Their rows in the run. */
    final int[] rows = new int[MOST_ENTRIES];

    /** How many entries that leaf has in all. */
    int entries;

    private final PackedNumbers[] partitionIds = new PackedNumbers[PartitionColumn.MOST_COLUMNS];

    /** Counts the entries that pass. Without a sieve, all intervals do. */
    int search(
            ByteSource in,
            PackedIntervals keys,
            @Nullable Sieve sieve,
            int partitionColumns,
            List<PartitionTest> tests) {
        int count = in.readCount(MOST_ENTRIES);
        entries = count;
        keys.open(in, count);
        int found = sieve == null ? all(count) : keys.select(sieve, places);
        if (found == 0) {
            return 0;
        }
        PackedNumbers allRows = PackedNumbers.readFrom(in, count);
        for (int column = 0; column < partitionColumns && !tests.isEmpty(); column++) {
            partitionIds[column] = PackedNumbers.readFrom(in, count);
        }
        for (PartitionTest test : tests) {
            found = keep(partitionIds[test.column()], test.passingIds(), found);
        }
        for (int i = 0; i < found; i++) {
            rows[i] = (int) allRows.get(places[i]);
        }
        return found;
    }

    private int all(int count) {
        for (int i = 0; i < count; i++) {
            places[i] = i;
        }
        return count;
    }

    private int keep(PackedNumbers ids, BitSet passing, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            places[kept] = places[i];
            kept += passing.get((int) ids.get(places[i])) ? 1 : 0;
        }
        return kept;
    }

    /** The packed length of an entry's path and partition values together. */
    static int textBytes(TextShapes shapes, int pathCode, int partitionCodeAndFlags) {
        return shapes.packedBytes(pathCode) + shapes.packedBytes(partitionCodeAndFlags >>> FLAG_BITS);
    }
}
