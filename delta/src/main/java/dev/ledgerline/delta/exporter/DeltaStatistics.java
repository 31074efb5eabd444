package dev.ledgerline.delta.exporter;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.action.ValueCodec;
import dev.ledgerline.core.run.Contradictions;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Leaves only the statistics that no reader of Delta Lake takes for more than they say. Not thread-safe. */
final class DeltaStatistics {
    /** From this length on, Ledgerline takes a maximum for a prefix, which Delta's readers do not. */
    private static final int PREFIX_CHARACTERS = 32;

    private static final String LAST_CHARACTER = Character.toString(Character.MAX_CODE_POINT);

    private static final int MICROS_PER_MILLI = 1_000;

    /** Delta's readers ignore the statistics of later columns. */
    private static final int INDEXED_COLUMNS = 32;

    private final List<Leaf> leaves;

    /** The columns for which delta-rs expects a bound in every {@code minValues} and {@code maxValues}. */
    private final List<Leaf> expected;

    private boolean hasUnboundedFile;

    DeltaStatistics(TableDefinition table) {
        leaves = table.leaves();
        expected = leaves.stream()
                .filter(leaf -> leaf.type().isScalar()
                        && !table.partitionBy().contains(leaf.path().get(0)))
                .limit(INDEXED_COLUMNS)
                .filter(leaf -> leaf.path().size() == 1)
                .filter(leaf -> leaf.type() != DataType.Primitive.BOOLEAN && leaf.type() != DataType.Primitive.BINARY)
                .toList();
    }

    /** @param isLoose whether a row's bounds may not be values of its file */
    void loosen(RowBatch files, IntPredicate isLoose) {
        Contradictions.removeFrom(files);
        leaves.forEach(leaf -> loosenBounds(leaf, files));
        IntStream.range(0, files.rows()).filter(isLoose).forEach(row -> leaveUnbounded(files, row));
        // Even a tight bound of zero has been given the sign that covers both zeros.
        LongVector records = files.longs(StreamId.NUM_RECORDS);
        for (int row = files.rows() - 1; row >= 0 && !hasUnboundedFile; row--) {
            if (!records.isPresent(row) || records.get(row) > 0) {
                leaveUnbounded(files, row);
                hasUnboundedFile = true;
            }
        }
        removeIncomplete(StreamId.Role.MIN, files);
        removeIncomplete(StreamId.Role.MAX, files);
    }

    private static void loosenBounds(Leaf leaf, RowBatch files) {
        if (leaf.type() == DataType.Primitive.BINARY) {
            files.vector(StreamId.min(leaf.ordinal(), Kind.BYTES)).clear();
            files.vector(StreamId.max(leaf.ordinal(), Kind.BYTES)).clear();
        } else if (leaf.type() == DataType.Primitive.STRING) {
            BytesVector maxima = files.bytes(StreamId.max(leaf.ordinal(), Kind.BYTES));
            for (int row = 0; row < maxima.size(); row++) {
                if (maxima.isPresent(row) && maxima.length(row) >= PREFIX_CHARACTERS) {
                    maxima.set(row, JsonBuffer.literal(maxima.text(row) + LAST_CHARACTER));
                }
            }
        } else if (leaf.type() == DataType.Primitive.DOUBLE || leaf.type() == DataType.Primitive.FLOAT) {
            // To delta-rs, no number is at most NaN.
            DoubleVector maxima = files.doubles(StreamId.max(leaf.ordinal(), Kind.DOUBLE));
            for (int row = 0; row < maxima.size(); row++) {
                if (Double.isNaN(maxima.get(row))) {
                    maxima.setMissing(row);
                }
            }
            // Some readers put -0.0 below 0.0.
            spellZerosAs(0.0, maxima);
            spellZerosAs(-0.0, files.doubles(StreamId.min(leaf.ordinal(), Kind.DOUBLE)));
        } else if (leaf.type() == DataType.Primitive.DATE) {
            LongVector minimums = files.longs(StreamId.min(leaf.ordinal(), Kind.LONG));
            for (int row = 0; row < minimums.size(); row++) {
                if (SkippedDays.include(leaf.type(), minimums, row)) {
                    minimums.setMissing(row);
                }
            }
        } else if (leaf.type() == DataType.Primitive.TIMESTAMP || leaf.type() == DataType.Primitive.TIMESTAMP_NTZ) {
            // A maximum on a whole millisecond covers that millisecond, though not to Polars. This one ends it.
            LongVector maxima = files.longs(StreamId.max(leaf.ordinal(), Kind.LONG));
            for (int row = 0; row < maxima.size(); row++) {
                if (maxima.isPresent(row) && maxima.get(row) % MICROS_PER_MILLI == 0) {
                    maxima.set(row, maxima.get(row) + MICROS_PER_MILLI - 1);
                }
            }
        }
    }

    private static void spellZerosAs(double zero, DoubleVector bounds) {
        for (int row = 0; row < bounds.size(); row++) {
            if (bounds.isPresent(row) && bounds.get(row) == 0) {
                bounds.set(row, zero);
            }
        }
    }

    /**
     * Spark answers MIN and MAX from the bounds, even from those marked as not tight, if every file has both or holds only
     * nulls. A committed bound need not be a value of its file, so such a file has to be neither.
     */
    private static void leaveUnbounded(RowBatch files, int row) {
        for (StreamId stream : files.streams()) {
            if (stream.role() == StreamId.Role.MAX
                    || (stream.role() == StreamId.Role.NULL_COUNT
                            && files.longs(stream).isPresent(row)
                            && files.longs(stream).get(row) > 0)) {
                files.vector(stream).setMissing(row);
            }
        }
    }

    /**
     * If a file has some minimums, delta-rs takes a missing one for null and drops the file from every filter on that
     * column, and likewise with maximums. Without a null count, it takes bounds to mean that there are no nulls.
     */
    private void removeIncomplete(StreamId.Role role, RowBatch files) {
        LongVector records = files.longs(StreamId.NUM_RECORDS);
        BitSet incomplete = new BitSet();
        for (Leaf leaf : expected) {
            LongVector nulls = files.longs(StreamId.nullCount(leaf.ordinal()));
            Vector bounds = files.vector(new StreamId(
                    role, leaf.ordinal(), ValueCodec.of(leaf.type()).kind()));
            for (int row = 0; row < files.rows(); row++) {
                boolean isCounted = nulls.isPresent(row) && (nulls.get(row) == 0 || records.isPresent(row));
                boolean isAllNull = isCounted && nulls.get(row) > 0 && nulls.get(row) == records.get(row);
                if (!isCounted || !(isAllNull || bounds.isPresent(row))) {
                    incomplete.set(row);
                }
            }
        }
        for (StreamId stream : files.streams()) {
            if (stream.role() == role) {
                incomplete.stream().forEach(files.vector(stream)::setMissing);
            }
        }
    }
}
