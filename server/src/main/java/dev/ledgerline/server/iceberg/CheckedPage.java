package dev.ledgerline.server.iceberg;

import dev.ledgerline.core.run.RunId;
import dev.ledgerline.parquet.Hazard;
import java.util.Map;
import java.util.Objects;
import org.roaringbitmap.RoaringBitmap;

/**
 * What {@link FileCheck} found out about the files of a page.
 *
 * @param misplaced the files that a reader by position would misread, for each run that has any
 */
record CheckedPage(Map<RunId, CheckedRows> runs, Map<RunId, RoaringBitmap> misplaced) {
    /** Iceberg's Java client takes this to mean that it must read the file to count its rows. */
    private static final long UNKNOWN_COUNT = -1;

    /** Whether the file's own partition columns are known to read as its committed values. */
    boolean holdsPartitionValues(RunId run, int row) {
        return Objects.requireNonNull(runs.get(run))
                .gapsOf(row)
                .filter(gaps ->
                        gaps.absent().isEmpty() && gaps.hazards().stream().noneMatch(Hazard::isPartition))
                .isPresent();
    }

    /** The count in the footer of a file that was committed without one. */
    long recordCount(RunId run, int row) {
        return Objects.requireNonNull(runs.get(run)).recordCount(row).orElse(UNKNOWN_COUNT);
    }
}
