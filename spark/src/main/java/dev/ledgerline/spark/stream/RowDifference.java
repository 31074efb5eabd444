package dev.ledgerline.spark.stream;

import dev.ledgerline.client.FileChange;
import dev.ledgerline.spark.Scalars;
import dev.ledgerline.spark.Trees;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;
import scala.Option;

/**
 * The rows that one side of a {@link FileChange} has more often than the other. One sort brings equal rows together, and
 * a second those of the rest that share a key.
 */
final class RowDifference implements PartitionReader<InternalRow> {
    private static final byte[] NO_ROW = {};

    private final PartitionReader<InternalRow> before;
    private final PartitionReader<InternalRow> after;
    private final StructType columns;
    private final boolean hasUpdates;
    private final Function<UnsafeRow, byte[]> keyOf;
    private final UnsafeRow row;
    private final CountedBytes byRow = new CountedBytes();
    private final CountedBytes byKey = new CountedBytes();

    private boolean isSorted;
    private byte @Nullable [] key;
    private boolean keyHasBefore;
    private boolean keyHasAfter;
    private boolean isAfter;
    private long copiesLeft;

    /** @param before like {@code after}, gives {@link UnsafeRow}s, whose bytes are equal if their values are, but for NaN */
    RowDifference(
            StructType columns,
            @Nullable List<List<String>> key,
            PartitionReader<InternalRow> before,
            PartitionReader<InternalRow> after) {
        this.before = before;
        this.after = after;
        this.columns = columns;
        this.hasUpdates = key != null;
        UnsafeProjection inKey = UnsafeProjection.create(Trees.seq(
                key == null
                        ? List.of()
                        : key.stream().map(path -> valueAt(path, columns)).toList()));
        this.keyOf = whole -> inKey.apply(whole).copy().getBytes();
        this.row = new UnsafeRow(columns.size());
    }

    private static Expression valueAt(List<String> path, StructType columns) {
        Expression value = new BoundReference(
                columns.fieldIndex(path.get(0)), columns.apply(path.get(0)).dataType(), true);
        for (String field : path.subList(1, path.size())) {
            value = new GetStructField(value, ((StructType) value.dataType()).fieldIndex(field), Option.empty());
        }
        return value;
    }

    /** That of the current row. */
    String type() {
        return FileChange.typeOf(isAfter, hasUpdates && keyHasBefore && keyHasAfter);
    }

    @Override
    public boolean next() throws IOException {
        if (!isSorted) {
            sort();
            isSorted = true;
        }
        while (copiesLeft == 0 && byKey.hasNext()) {
            CountedBytes.Item item = byKey.next();
            if (!Arrays.equals(item.first(), key)) {
                key = item.first();
                keyHasBefore = false;
                keyHasAfter = false;
            }
            isAfter = item.count() > 0;
            keyHasAfter |= isAfter;
            keyHasBefore |= !isAfter;
            if (item.second().length > 0) {
                row.pointTo(item.second(), item.second().length);
                copiesLeft = Math.abs(item.count());
            }
        }
        if (copiesLeft == 0) {
            return false;
        }
        copiesLeft--;
        return true;
    }

    private void sort() throws IOException {
        count(before, -1);
        count(after, 1);
        while (byRow.hasNext()) {
            byte[] bytes = byRow.peek().first();
            long gain = 0;
            while (byRow.hasNext() && Arrays.equals(byRow.peek().first(), bytes)) {
                gain += byRow.next().count();
            }
            if (gain != 0) {
                row.pointTo(bytes, bytes.length);
                byte[] itsKey = keyOf.apply(row);
                // These sort before all rows of the key, and so tell in time which sides it has.
                byKey.add(itsKey, NO_ROW, gain);
                byKey.add(itsKey, bytes, gain);
            }
        }
    }

    private void count(PartitionReader<InternalRow> rows, int sign) throws IOException {
        while (rows.next()) {
            UnsafeRow values = (UnsafeRow) rows.get();
            Scalars.visitFields(values, columns, RowDifference::unifyNaN);
            byRow.add(values.getBytes(), NO_ROW, sign);
        }
    }

    /** In place, since nested values are views of their row. Spark's own normalization would also turn -0.0 into 0.0. */
    private static void unifyNaN(SpecializedGetters holder, int place, DataType type) {
        if (type instanceof DoubleType && Double.isNaN(holder.getDouble(place))) {
            if (holder instanceof InternalRow fields) {
                fields.setDouble(place, Double.NaN);
            } else {
                ((ArrayData) holder).setDouble(place, Double.NaN);
            }
        } else if (type instanceof FloatType && Float.isNaN(holder.getFloat(place))) {
            if (holder instanceof InternalRow fields) {
                fields.setFloat(place, Float.NaN);
            } else {
                ((ArrayData) holder).setFloat(place, Float.NaN);
            }
        }
    }

    @Override
    public InternalRow get() {
        return row;
    }

    @Override
    public void close() throws IOException {
        try (before;
                after;
                byRow) {
            byKey.close();
        }
    }
}
