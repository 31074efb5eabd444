package dev.ledgerline.spark.scan;

import dev.ledgerline.api.LedgerlineException;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnarBatch;

/**
 * Refuses a null in a file where the table promises none. No commit checks that, and Spark would use whatever its buffer
 * held in the null's place.
 */
final class RequiredValues {
    private final StructField[] columns;
    private final PartitionedFile file;

    /** The positions of the columns that are required, or hold something that is. */
    private final int[] checked;

    RequiredValues(StructType columns, PartitionedFile file) {
        this.columns = columns.fields();
        this.file = file;
        this.checked = IntStream.range(0, this.columns.length)
                .filter(i -> !this.columns[i].nullable() || holdsRequired(this.columns[i].dataType()))
                .toArray();
    }

    private static boolean holdsRequired(DataType type) {
        return !type.asNullable().equals(type);
    }

    PartitionReader<InternalRow> inRows(PartitionReader<InternalRow> rows) {
        return checked.length == 0
                ? rows
                : new MappedReader<>(rows, row -> {
                    for (int column : checked) {
                        check(row, column);
                    }
                    return row;
                });
    }

    PartitionReader<ColumnarBatch> inBatches(PartitionReader<ColumnarBatch> batches) {
        return new MappedReader<>(batches, batch -> {
            for (int column : checked) {
                if (batch.column(column).hasNull() || holdsRequired(columns[column].dataType())) {
                    batch.rowIterator().forEachRemaining(row -> check(row, column));
                }
            }
            return batch;
        });
    }

    private void check(InternalRow row, int position) {
        StructField column = columns[position];
        if (!fits(row, position, column.dataType(), column.nullable())) {
            throw LedgerlineException.badRequest(
                    file.toPath() + " has a null in the column '" + column.name()
                            + "', where the table says NOT NULL. Remove the file, and append its rows with that value filled in.");
        }
    }

    private static boolean fits(SpecializedGetters values, int position, DataType type, boolean nullable) {
        if (values.isNullAt(position)) {
            return nullable;
        } else if (type instanceof StructType struct) {
            StructField[] fields = struct.fields();
            InternalRow inner = values.getStruct(position, fields.length);
            return IntStream.range(0, fields.length)
                    .allMatch(i -> fits(inner, i, fields[i].dataType(), fields[i].nullable()));
        } else if (type instanceof ArrayType array) {
            return allFit(values.getArray(position), array.elementType(), array.containsNull());
        } else if (type instanceof MapType map) {
            return allFit(values.getMap(position).keyArray(), map.keyType(), false)
                    && allFit(values.getMap(position).valueArray(), map.valueType(), map.valueContainsNull());
        }
        return true;
    }

    private static boolean allFit(ArrayData elements, DataType type, boolean nullable) {
        return IntStream.range(0, elements.numElements()).allMatch(i -> fits(elements, i, type, nullable));
    }
}
