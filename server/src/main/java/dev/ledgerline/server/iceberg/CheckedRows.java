package dev.ledgerline.server.iceberg;

import dev.ledgerline.parquet.ColumnLookup;
import dev.ledgerline.parquet.Hazard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The files of one run that passed {@link FileCheck}, and what their footers said. Thread-safe. */
final class CheckedRows {
    private static final int BYTES_PER_BITMAP = 128;

    private final Map<ColumnLookup.Gaps, RoaringBitmap> byGaps = new HashMap<>();
    private final RoaringBitmap counted = new RoaringBitmap();

    /** For each bit of a record count, the rows that have it set. That takes a few bytes a file, however sparse. */
    private final List<RoaringBitmap> countBits = new ArrayList<>();

    synchronized void add(int row, ColumnLookup.Gaps gaps) {
        byGaps.computeIfAbsent(gaps, unused -> new RoaringBitmap()).add(row);
    }

    synchronized void add(RoaringBitmap rows, ColumnLookup.Gaps gaps) {
        byGaps.computeIfAbsent(gaps, unused -> new RoaringBitmap()).or(rows);
    }

    /** Comes before {@link #add}, for a file that was committed without its count. */
    synchronized void addRecordCount(int row, long records) {
        if (!counted.checkedAdd(row)) {
            return;
        }
        for (int bit = 0; records >>> bit != 0; bit++) {
            if (bit == countBits.size()) {
                countBits.add(new RoaringBitmap());
            }
            if ((records >>> bit & 1) == 1) {
                countBits.get(bit).add(row);
            }
        }
    }

    synchronized OptionalLong recordCount(int row) {
        long records = 0;
        for (int bit = 0; bit < countBits.size(); bit++) {
            records |= countBits.get(bit).contains(row) ? 1L << bit : 0;
        }
        return counted.contains(row) ? OptionalLong.of(records) : OptionalLong.empty();
    }

    synchronized RoaringBitmap unknownAmong(RoaringBitmap rows) {
        RoaringBitmap unknown = rows.clone();
        byGaps.values().forEach(unknown::andNot);
        return unknown;
    }

    synchronized RoaringBitmap having(Predicate<ColumnLookup.Gaps> test) {
        RoaringBitmap rows = new RoaringBitmap();
        byGaps.forEach((gaps, group) -> {
            if (test.test(gaps)) {
                rows.or(group);
            }
        });
        return rows;
    }

    /** Empty for a file that is absent or is no Parquet. */
    synchronized Optional<ColumnLookup.Gaps> gapsOf(int row) {
        return byGaps.entrySet().stream()
                .filter(group -> group.getValue().contains(row))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Notes that the file's values rule a hazard out. */
    synchronized void clear(int row, Hazard hazard) {
        gapsOf(row).ifPresent(gaps -> {
            Objects.requireNonNull(byGaps.get(gaps)).remove(row);
            add(
                    row,
                    gaps.with(gaps.hazards().stream()
                            .filter(other -> !other.equals(hazard))
                            .toList()));
        });
    }

    /** Returns the bytes that are held afterwards. */
    synchronized long compact() {
        long bytes =
                byGaps.keySet().stream().mapToLong(ColumnLookup.Gaps::bytes).sum();
        for (RoaringBitmap rows : Stream.of(byGaps.values(), List.of(counted), countBits)
                .flatMap(bitmaps -> bitmaps.stream())
                .toList()) {
            rows.runOptimize();
            bytes += BYTES_PER_BITMAP + rows.getLongSizeInBytes();
        }
        return bytes;
    }
}
