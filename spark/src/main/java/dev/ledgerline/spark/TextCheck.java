package dev.ledgerline.spark;

import dev.ledgerline.api.LedgerlineException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** Spark's strings may hold any bytes, but other engines cannot read a file in which one is not UTF-8. */
record TextCheck(StructField column, int position) implements Scalars.Visitor {
    /** One for each column that holds strings. */
    static List<TextCheck> of(StructType columns) {
        return Stream.of(columns.fields())
                .filter(column -> column.dataType().existsRecursively(StringType.class::isInstance))
                .map(column -> new TextCheck(column, columns.fieldIndex(column.name())))
                .toList();
    }

    void require(InternalRow row) {
        Scalars.visit(row, position, column.dataType(), this);
    }

    @Override
    public void visit(SpecializedGetters holder, int place, DataType type) {
        if (type instanceof StringType && !holder.getUTF8String(place).isValid()) {
            throw LedgerlineException.badRequest("The column '" + column.name() + "' holds text that is not UTF-8."
                    + " Nothing was committed. Convert it with decode(binary(…), charset), or with make_valid_utf8.");
        }
    }
}
