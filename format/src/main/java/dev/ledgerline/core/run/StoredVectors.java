package dev.ledgerline.core.run;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads the deletion vectors of runs' rows. They can be long, so it reads one at a time. Not thread-safe. */
public final class StoredVectors {
    /** The most that the vectors of one step of a listing take, before its last. */
    public static final int STEP_BYTES = DeletionVector.MAX_BYTES;

    private static final int MOST_BYTES_PER_DELETED_ROW = 10;
    private static final int LEAST_BYTES = 32;

    private final BlockReader reader = new BlockReader();
    private final LongVector counts = new LongVector();
    private final BytesVector bytes = new BytesVector();

    /** False only if no row of the run, live or dead, has a vector. */
    public static boolean mayBeIn(Run run) {
        return (run.hasManifest() ? run.manifest() : run.part(0).footer).sectionOf(StreamId.VECTORS) >= 0;
    }

    /** That of the first of these rows that has a vector. */
    public static @Nullable String firstPath(Run run, RoaringBitmap rows) {
        if (mayBeIn(run)) {
            for (EntryCursor entry = run.entries(rows); entry.advance(); ) {
                if (RowBatch.hasVector(entry.flags())) {
                    return entry.path();
                }
            }
        }
        return null;
    }

    /** Gives a row a vector. Its entry needs {@link RowBatch#HAS_VECTOR} too. */
    public static void set(RowBatch rows, int row, DeletionVector vector) {
        rows.bytes(StreamId.VECTORS).set(row, vector.bytes());
        rows.longs(StreamId.DELETED_ROWS).set(row, vector.cardinality());
    }

    /** The vector of a whole row of a batch. */
    public static @Nullable DeletionVector in(RowBatch rows, int row) {
        return RowBatch.hasVector((int) rows.flags().get(row))
                ? vectorOf(
                        rows.bytes(StreamId.VECTORS),
                        row,
                        rows.longs(StreamId.DELETED_ROWS).get(row))
                : null;
    }

    /** The vector of the row whose entry has these flags. */
    public @Nullable DeletionVector read(Run run, int row, int flags) {
        if (!RowBatch.hasVector(flags)) {
            return null;
        }
        readPresent(run, row, StreamId.VECTORS, bytes);
        return vectorOf(bytes, 0, deletedRows(run, row, flags));
    }

    public long deletedRows(Run run, int row, int flags) {
        if (!RowBatch.hasVector(flags)) {
            return 0;
        }
        readPresent(run, row, StreamId.DELETED_ROWS, counts);
        return counts.get(0);
    }

    /** No less than the length of the row's vector, without reading it. */
    public long mostBytes(Run run, int row, int flags) {
        long deleted = deletedRows(run, row, flags);
        return deleted == 0
                ? 0
                : Math.min(DeletionVector.MAX_BYTES, LEAST_BYTES + MOST_BYTES_PER_DELETED_ROW * deleted);
    }

    /** How many of the {@code wanted} rows that begin at {@code from} make one step. */
    public int rowsInStep(Run run, int from, int wanted) {
        if (!mayBeIn(run)) {
            return wanted;
        }
        EntryCursor entry = run.entries(RoaringBitmap.bitmapOfRange(from, (long) from + wanted));
        int rows = 0;
        for (long total = 0; total < STEP_BYTES && entry.advance(); rows++) {
            total += mostBytes(run, entry.row(), entry.flags());
        }
        return rows;
    }

    /** The run's rows that have a vector. */
    public RoaringBitmap rowsIn(Run run) {
        RoaringBitmap rows = new RoaringBitmap();
        for (int number = 0; mayBeIn(run) && number < run.partCount(); number++) {
            Part part = run.part(number);
            for (int block = 0; block < part.blockCount(); block++) {
                reader.read(part, StreamId.DELETED_ROWS, block, counts);
                for (int row = 0; row < counts.size(); row++) {
                    if (counts.isPresent(row)) {
                        rows.add(part.blockFirstRow(block) + row);
                    }
                }
            }
        }
        return rows;
    }

    private void readPresent(Run run, int row, StreamId stream, Vector into) {
        Part part = run.part(run.partOf(row));
        int block = part.blockOf(row);
        int inBlock = row - part.blockFirstRow(block);
        reader.read(part, stream, block, inBlock, inBlock + 1, into);
        if (!into.isPresent(0)) {
            throw part.object.corrupt("a row lacks its deletion vector");
        }
    }

    private static DeletionVector vectorOf(BytesVector values, int row, long cardinality) {
        int start = values.start(row);
        return DeletionVector.of(Arrays.copyOfRange(values.data(), start, start + values.length(row)), cardinality);
    }
}
