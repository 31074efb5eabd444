package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.FacetReader;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.Intervals;
import dev.ledgerline.core.run.ContradictedRows;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.Prefetch;
import dev.ledgerline.core.run.Run;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads a column's blocks for an index: which rows it must hold, and their intervals. A file whose statistics contradict
 * each other has no bounds, and one that is all null has no place in the index. For one thread.
 */
final class ColumnBlocks {
    private static final int FEWEST_SAMPLES = 256;
    private static final int ROWS_PER_SAMPLED_BLOCK = 2 * Part.MAX_BLOCK_ROWS;
    private static final int FEWEST_SAMPLED_BLOCKS = 16;
    private static final int MOST_SAMPLED_BLOCKS = 512;

    /** The rows to hold, counted from the block's start. */
    final int[] rows;

    /** One for each of those rows. */
    final Intervals intervals;

    private final Run run;
    private final FacetStreams column;
    private final FacetReader reader = new FacetReader();
    private final Intervals sample;
    private final @Nullable Overlap overlap;
    private final int[] omittedRows;
    private final Intervals omitted;
    private final Intervals omittedHull;
    private int sampledFiles;

    ColumnBlocks(Run run, FacetStreams column) {
        this.run = run;
        this.column = column;
        this.rows = new int[Math.min(run.rows(), FacetReader.MOST_BLOCK_ROWS)];
        this.omittedRows = new int[rows.length];
        this.intervals = column.newIntervals();
        this.omitted = column.newIntervals();
        this.omittedHull = column.newIntervals();
        this.sample = column.newIntervals();
        takeSample();
        this.overlap = Overlap.in(sample, sampledFiles);
    }

    private void takeSample() {
        int blocks = Math.min(
                1 + run.rows() / ROWS_PER_SAMPLED_BLOCK,
                Math.min(MOST_SAMPLED_BLOCKS, FEWEST_SAMPLED_BLOCKS + run.rows() / Part.MAX_ROWS));
        int[] places = new int[blocks];
        Arrays.setAll(places, i -> (int) ((2L * i + 1) * run.rows() / (2L * blocks)));
        Prefetch prefetch = new Prefetch();
        for (int row : places) {
            prefetch.addBlocks(run, run.partOf(row), column.bounding(), part -> block -> block == part.blockOf(row));
        }
        prefetch.await();
        int each = Math.min(RecordSource.MOST_SAMPLES, FEWEST_SAMPLES + run.rows() / 256) / blocks;
        for (int row : places) {
            Part part = run.part(run.partOf(row));
            sampleBlock(part, part.blockOf(row), each);
        }
    }

    private void sampleBlock(Part part, int block, int most) {
        int count = Math.min(most, part.blockRows(block));
        for (int i = 0; i < count; i++) {
            rows[i] = i * part.blockRows(block) / count;
        }
        int present = reader.keepPresent(column, part, block, rows, count);
        Intervals all = reader.read(column, part, block);
        sampledFiles += count - present;
        for (int i = 0; i < present && sample.retainedBytes() < RecordSource.MOST_SAMPLE_BYTES; i++) {
            sample.addRange(all, rows[i], rows[i] + 1);
            sampledFiles++;
        }
    }

    /** Of the rows that the index will hold. */
    Intervals sample() {
        Intervals held = column.newIntervals();
        for (int i = 0; i < sample.size(); i++) {
            if (overlap == null || !overlap.includes(sample, i)) {
                held.addRange(sample, i, i + 1);
            }
        }
        return held;
    }

    long expectedRows() {
        return (sample().size() + 1L) * run.rows() / (sampledFiles + 1);
    }

    /** Fills {@link #rows} and {@link #intervals}. The contradicted rows come last. */
    void read(Part part, int block, RoaringBitmap contradicted) {
        int first = part.blockFirstRow(block);
        int blockRows = part.blockRows(block);
        boolean isSound = !contradicted.intersects(first, (long) first + blockRows);
        int count = 0;
        for (int row = 0; row < blockRows; row++) {
            if (isSound || !contradicted.contains(first + row)) {
                rows[count++] = row;
            }
        }
        count = reader.keepPresent(column, part, block, rows, count);
        Intervals all = reader.read(column, part, block);
        intervals.clear();
        intervals.addChosen(all, rows, 0, overlap == null ? count : omit(overlap, all, count));
        if (!isSound) {
            for (int row : contradicted.selectRange(first, (long) first + blockRows)) {
                rows[intervals.size()] = row - first;
                intervals.addUnbounded();
            }
        }
    }

    RoaringBitmap contradictedIn(Part part) {
        return column.readsStatistics() && ContradictedRows.mayBeIn(run)
                ? column.contradictedAmong(
                        RoaringBitmap.bitmapOfRange(part.firstRow(), (long) part.firstRow() + part.rows()), run)
                : new RoaringBitmap();
    }

    private int omit(Overlap usual, Intervals all, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            if (usual.includes(all, rows[i])) {
                omittedRows[i - kept] = rows[i];
            } else {
                rows[kept++] = rows[i];
            }
        }
        if (kept < count) {
            omitted.clear();
            omitted.addRange(omittedHull, 0, omittedHull.size());
            omitted.addChosen(all, omittedRows, 0, count - kept);
            omittedHull.clear();
            omittedHull.addHull(omitted);
        }
        return kept;
    }

    /** One interval around all that have been left out, or none. */
    Intervals omittedHull() {
        return omittedHull;
    }
}
