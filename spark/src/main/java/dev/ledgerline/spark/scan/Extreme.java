package dev.ledgerline.spark.scan;

import dev.ledgerline.spark.FixedSettings;
import dev.ledgerline.spark.LedgerlineTable;
import java.util.Comparator;
import org.apache.spark.sql.catalyst.CatalystTypeConverters;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.util.TypeUtils;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.GreaterThan;
import org.apache.spark.sql.sources.IsNotNull;
import org.apache.spark.sql.sources.LessThan;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** The least or the greatest value of a column among some rows, in Spark's order. */
final class Extreme {
    private final StructField column;
    private final int position;
    private final boolean isLeast;
    private final Comparator<Object> outermostFirst;
    private @Nullable Object value;

    Extreme(StructType columns, String name, boolean isLeast) {
        this.column = columns.apply(name);
        this.position = columns.fieldIndex(name);
        this.isLeast = isLeast;
        Comparator<Object> ascending = TypeUtils.getInterpretedOrdering(column.dataType());
        this.outermostFirst = isLeast ? ascending : ascending.reversed();
    }

    void add(InternalRow row) {
        if (!row.isNullAt(position)) {
            Object next = row.get(position, column.dataType());
            if (value == null || outermostFirst.compare(next, value) < 0) {
                value = InternalRow.copyValue(next);
            }
        }
    }

    /** Holds for the values that are further out. */
    Filter beyond() {
        String name = LedgerlineTable.quoted(column.name());
        if (value == null) {
            return new IsNotNull(name);
        }
        Object literal = FixedSettings.apply(() -> CatalystTypeConverters.convertToScala(value, column.dataType()));
        return isLeast ? new LessThan(name, literal) : new GreaterThan(name, literal);
    }
}
