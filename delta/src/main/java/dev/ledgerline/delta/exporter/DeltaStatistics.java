package dev.ledgerline.delta.exporter;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.action.ValueCodec;
import dev.ledgerline.core.run.BytesVector;
import dev.ledgerline.core.run.Contradictions;
import dev.ledgerline.core.run.DoubleVector;
import dev.ledgerline.core.run.Kind;
import dev.ledgerline.core.run.LongVector;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.Vector;
import java.util.BitSet;
import java.util.List;

/** Leaves only the statistics that no reader of Delta Lake takes for more than they say. Immutable. */
final class DeltaStatistics {
    /** From this length on, Ledgerline takes a maximum for a prefix, which Delta's readers do not. */
    private static final int PREFIX_CHARACTERS = 32;

    private static final String LAST_CHARACTER = Character.toString(Character.MAX_CODE_POINT);

    /** Delta's readers ignore the statistics of later columns. */
    private static final int INDEXED_COLUMNS = 32;

    private final List<Leaf> leaves;

    /** The columns for which delta-rs expects a bound in every {@code minValues} and {@code maxValues}. */
    private final List<Leaf> expected;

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

    void loosen(RowBatch files) {
        Contradictions.removeFrom(files);
        leaves.forEach(leaf -> loosenBounds(leaf, files));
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
