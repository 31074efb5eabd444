package dev.ledgerline.trino;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.Rounding;
import dev.ledgerline.core.action.ValueCodec;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.Int128Vector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import io.airlift.slice.Slices;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.Int128;
import io.trino.spi.type.RealType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A column, as Trino sends it between its nodes.
 *
 * @param name in the table's own letter case
 */
public record TableColumn(String name, Type type, boolean partitions) implements ColumnHandle {
    /** The result of a {@code count(*)} that the log answers. No table has a column without a name. */
    static final TableColumn COUNT = new TableColumn("", BigintType.BIGINT, false);

    /** Whether the log's values settle filters and groups. NaN and the two zeros are left to Trino. */
    boolean isSettledByLog() {
        return partitions && !TypeUtils.typeHasNaN(type);
    }

    /** Whether the scan tests its rows itself. For a short IN list of REALs Trino compares bits, and so tells the zeros apart. */
    boolean isTestedByScan() {
        return type instanceof RealType;
    }

    /** This partition column's value as Trino holds it, read as the planner reads it. */
    @Nullable
    Object valueIn(Map<String, @Nullable String> partitionValues, TableDefinition table) {
        String text = partitionValues.get(name);
        if (text == null || text.isEmpty()) {
            return null;
        }
        ValueCodec codec = ValueCodec.of(table.column(name).orElseThrow().type());
        Vector value = codec.kind().newVector();
        codec.parse(text, Rounding.EXACT, value, 0);
        return switch (value) {
            case BytesVector bytes -> Slices.wrappedBuffer(bytes.get(0));
            case Int128Vector wide -> Int128.valueOf(wide.get(0));
            case DoubleVector real when type instanceof RealType -> (long) Float.floatToIntBits((float) real.get(0));
            case DoubleVector number -> number.get(0);
            case LongVector truth when type instanceof BooleanType -> truth.get(0) != 0;
            case LongVector micros when type instanceof TimestampWithTimeZoneType -> Timestamps.inUtc(micros.get(0));
            case LongVector number -> number.get(0);
        };
    }

    ColumnMetadata metadata() {
        return new ColumnMetadata(toString(), type);
    }

    @Override
    public String toString() {
        return equals(COUNT) ? "count(*)" : name;
    }
}
