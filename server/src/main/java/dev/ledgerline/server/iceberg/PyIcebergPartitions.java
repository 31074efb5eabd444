package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.IntNode;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Partition values as PyIceberg 0.11 takes them, which matters where a file lacks the column. It uses a task's JSON
 * values without converting them to the column's type, rejects a null, and takes whatever Python counts as false for
 * no value. It looks a value up only if the scan selects the column, and otherwise filters by the column's default.
 */
final class PyIcebergPartitions {
    private PyIcebergPartitions() {}

    /**
     * The "initial-default" of a partition column, which stands in for the values that PyIceberg drops. A null cannot
     * then be told from it, so only types have one whose zero is the more usual of the two.
     */
    static @Nullable JsonNode defaultOf(DataType type) {
        if (!(type instanceof Primitive primitive)) {
            return null;
        }
        return switch (primitive) {
            case BOOLEAN -> BooleanNode.FALSE;
            case BYTE, SHORT, INTEGER, LONG -> IntNode.valueOf(0);
            default -> null;
        };
    }

    static void write(DataType type, Vector values, int row, JsonBuffer out) {
        if (!values.isPresent(row)) {
            // False to Python, and of the wrong type, so that Polars cannot take it for a value.
            out.raw(type == Primitive.STRING || type == Primitive.BINARY ? "false" : "\"\"");
        } else if (type == Primitive.DATE || type == Primitive.TIMESTAMP || type == Primitive.TIMESTAMP_NTZ) {
            out.number(((LongVector) values).get(row));
        } else {
            IcebergValues.write(type, values, row, out);
        }
    }

    /** Whether PyIceberg gives this value to the rows of a file that lacks the column. */
    static boolean arrives(DataType type, Vector values, int row, boolean selected) {
        boolean hasDefault = defaultOf(type) != null;
        if (!values.isPresent(row)) {
            return !hasDefault;
        }
        if (type instanceof DataType.Decimal || type == Primitive.BINARY) {
            return false;
        }
        if (values instanceof DoubleVector numbers) {
            return selected && numbers.get(row) != 0 && !Double.isNaN(numbers.get(row));
        }
        boolean isZero = values instanceof LongVector numbers && numbers.get(row) == 0;
        return isZero ? hasDefault : selected;
    }
}
