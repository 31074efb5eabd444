package dev.ledgerline.server.iceberg;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** The files of one run that passed {@link FileCheck}, by the columns that each has out of place. Thread-safe. */
final class CheckedRows {
    private static final int BYTES_PER_GROUP = 128;

    private final Map<BitSet, RoaringBitmap> byMisplaced = new HashMap<>();

    /** Nobody changes {@code misplaced} afterwards. */
    synchronized void add(int row, BitSet misplaced) {
        byMisplaced.computeIfAbsent(misplaced, columns -> new RoaringBitmap()).add(row);
    }

    synchronized RoaringBitmap unknownAmong(RoaringBitmap rows) {
        RoaringBitmap unknown = rows.clone();
        byMisplaced.values().forEach(unknown::andNot);
        return unknown;
    }

    /** The rows whose files have one of these columns out of place. */
    synchronized RoaringBitmap misplacing(BitSet columns) {
        RoaringBitmap rows = new RoaringBitmap();
        byMisplaced.forEach((misplaced, group) -> {
            if (misplaced.intersects(columns)) {
                rows.or(group);
            }
        });
        return rows;
    }

    /** Returns the bytes that are held afterwards. */
    synchronized long compact() {
        byMisplaced.values().forEach(RoaringBitmap::runOptimize);
        return byMisplaced.entrySet().stream()
                .mapToLong(group -> BYTES_PER_GROUP
                        + group.getKey().size() / Byte.SIZE
                        + group.getValue().getLongSizeInBytes())
                .sum();
    }
}
