package dev.ledgerline.rows.duck;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;

/** SQL between scalar values and the text that Delta Lake gives them as partition values. Conditions read it too. */
public final class ValueText {
    private ValueText() {}

    public static String of(String value, DataType type) {
        if (Types.isFloating(type)) {
            return "CASE WHEN isnan(%1$s) THEN 'NaN' ELSE replace(%1$s::VARCHAR, 'inf', 'Infinity') END"
                    .formatted(value);
        }
        if (type == Primitive.TIMESTAMP) {
            return "strftime(" + value + "::TIMESTAMP, '%Y-%m-%dT%H:%M:%S.%fZ')";
        }
        return type == Primitive.BINARY ? "decode(" + value + ")" : value + "::VARCHAR";
    }

    public static String parse(String text, DataType type) {
        if (type == Primitive.DATE || type == Primitive.TIMESTAMP || type == Primitive.TIMESTAMP_NTZ) {
            // ISO 8601 and Spark put a plus before a year of five digits, and DuckDB refuses it.
            return Sql.cast("ltrim(" + text + ", '+')", type);
        }
        return type == Primitive.BINARY ? "encode(" + text + ")" : Sql.cast(text, type);
    }
}
