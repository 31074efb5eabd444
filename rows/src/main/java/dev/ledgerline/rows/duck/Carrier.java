package dev.ledgerline.rows.duck;

import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.DataType.Primitive;
import java.util.Arrays;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBWritableVector;

/** How a column's values pass from one DuckDB to another through Java, whose driver can write only scalars. None changes. */
enum Carrier {
    WHOLE(DuckDBColumnType.BIGINT),
    FLOATING(DuckDBColumnType.DOUBLE),
    /** Microseconds, with the greatest number for infinity. */
    TIME(DuckDBColumnType.BIGINT),
    TEXT(DuckDBColumnType.VARCHAR);

    final DuckDBColumnType carried;

    Carrier(DuckDBColumnType carried) {
        this.carried = carried;
    }

    static Carrier of(DataType type) {
        if (type == Primitive.TIMESTAMP || type == Primitive.TIMESTAMP_NTZ) {
            return TIME;
        }
        return Types.isWhole(type) || type == Primitive.BOOLEAN ? WHOLE : Types.isFloating(type) ? FLOATING : TEXT;
    }

    String pack(String value) {
        return this == TIME
                ? "CASE %1$s WHEN 'infinity' THEN %2$s WHEN '-infinity' THEN -%2$s ELSE epoch_us(%1$s) END"
                        .formatted(value, Long.MAX_VALUE)
                : value + "::" + carried;
    }

    String unpack(String value, DataType type) {
        return this == TIME
                ? "CASE %1$s WHEN %2$s THEN 'infinity' WHEN -%2$s THEN '-infinity' ELSE make_%3$s(%1$s) END"
                        .formatted(value, Long.MAX_VALUE, Sql.type(type))
                : Sql.cast(value, type);
    }

    void copy(DuckDBReadableVector from, DuckDBWritableVector to, int rows) {
        if (this == TEXT) {
            String[] texts = new String[rows];
            Arrays.setAll(texts, from::getString);
            to.setStrings(0, texts);
            return;
        }
        for (int row = 0; row < rows; row++) {
            if (from.isNull(row)) {
                to.setNull(row);
            } else if (this == FLOATING) {
                to.setDouble(row, from.getDouble(row));
            } else {
                to.setLong(row, from.getLong(row));
            }
        }
    }
}
