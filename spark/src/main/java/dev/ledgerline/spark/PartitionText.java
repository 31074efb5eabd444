package dev.ledgerline.spark;

import dev.ledgerline.api.LedgerlineException;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.EvalMode;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;
import scala.Option;

/** Partition values as the log holds them: as text, with times in UTC. */
public final class PartitionText {
    private PartitionText() {}

    public static @Nullable Object parse(@Nullable String text, DataType type) {
        return text == null || text.isEmpty() ? null : cast(UTF8String.fromString(text), DataTypes.StringType, type);
    }

    public static @Nullable String format(@Nullable Object value, StructField column) {
        if (value == null) {
            return null;
        }
        UTF8String text = (UTF8String) cast(value, column.dataType(), DataTypes.StringType);
        if (text.numBytes() == 0 || !text.isValid()) {
            throw LedgerlineException.badRequest(
                    "The partition column '" + column.name()
                            + "' holds a value that is empty or not UTF-8, and would not be read back as it is. Replace it, with NULL if it is empty.");
        }
        return text.toString();
    }

    /** Any value, for a message. */
    public static String show(Object value, StructField column) {
        return cast(value, column.dataType(), DataTypes.StringType).toString();
    }

    private static Object cast(Object value, DataType from, DataType to) {
        return FixedSettings.apply(() ->
                new Cast(new Literal(value, from), to, Option.apply("UTC"), EvalMode.ANSI()).eval(InternalRow.empty()));
    }
}
