package dev.ledgerline.bench.synth;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.bench.model.Column;
import dev.ledgerline.bench.model.FileEntry;
import dev.ledgerline.bench.model.Shape;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.Int128Vector;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;

/** Copies one column's statistics from the model into a batch, in the units that runs store. */
final class ColumnFiller {
    private static final int LONG_DIGITS = 18;

    private final Column column;
    private final Vector minimums;
    private final Vector maximums;
    private final LongVector nullCounts;
    private final byte[] spelled = new byte[Shape.MAX_STRING_BYTES];

    ColumnFiller(Column column, RowBatch batch) {
        Kind kind = kindOf(column);
        this.column = column;
        this.minimums = batch.vector(StreamId.min(column.index(), kind));
        this.maximums = batch.vector(StreamId.max(column.index(), kind));
        this.nullCounts = batch.longs(StreamId.nullCount(column.index()));
    }

    void fill(int firstRow, FileEntry[] entries, int count) {
        for (int i = 0; i < count; i++) {
            fill(firstRow + i, entries[i]);
        }
    }

    private void fill(int row, FileEntry entry) {
        entry.select(column);
        if (entry.hasNullCount()) {
            nullCounts.set(row, entry.nullCount());
        }
        if (entry.hasBounds()) {
            set(column, minimums, row, entry.minimum(), spelled);
            set(column, maximums, row, entry.maximum(), spelled);
        }
    }

    static Kind kindOf(Column column) {
        DataType type = column.shape().type();
        if (type instanceof DataType.Decimal decimal && decimal.precision() > LONG_DIGITS) {
            return Kind.INT128;
        }
        return type == Primitive.STRING ? Kind.BYTES : type == Primitive.DOUBLE ? Kind.DOUBLE : Kind.LONG;
    }

    /** Stores a column's value in a vector of its kind, using {@code spelled} as scratch space. */
    static void set(Column column, Vector vector, int row, long value, byte[] spelled) {
        if (vector instanceof LongVector longs) {
            longs.set(row, column.shape().type() == Primitive.TIMESTAMP ? value * 1_000 : value);
        } else if (vector instanceof DoubleVector doubles) {
            doubles.set(row, column.shape().toDouble(value));
        } else if (vector instanceof Int128Vector wide) {
            wide.set(row, 0, column.shape().number(value));
        } else {
            ((BytesVector) vector).set(row, spelled, 0, column.shape().spell(value, spelled));
        }
    }
}
