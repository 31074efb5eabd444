package dev.ledgerline.spark;

import dev.ledgerline.api.TableInfo;
import dev.ledgerline.parquet.ChangedColumns;
import java.io.Serializable;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * A table's columns, and which of them are read from the log rather than from its files.
 *
 * @param hasVectors whether those may have deletion vectors
 */
public record ColumnLayout(StructType schema, List<String> partitionBy, ChangedColumns changed, boolean hasVectors)
        implements Serializable {
    public static ColumnLayout of(TableInfo table) {
        return new ColumnLayout(
                Schemas.toSpark(table.schema()),
                table.partitionBy(),
                ChangedColumns.of(table.definition()),
                table.definition().mayHaveDeletionVectors());
    }

    public StructType partitionSchema() {
        return Schemas.select(schema, partitionBy);
    }

    public StructType dataSchema() {
        return Schemas.without(schema, partitionBy);
    }

    /** The columns as Parquet files name them. */
    public StructType fileSchema() {
        return Schemas.physical(dataSchema(), schema);
    }

    /** New files hold their partition columns too, so that a reader which goes by position meets no gap. */
    public StructType writtenSchema() {
        return Schemas.physical(schema, schema);
    }

    public boolean hasColumnMapping() {
        return !org.apache.spark.sql.types.DataType.equalsIgnoreNullability(fileSchema(), dataSchema());
    }

    /** Whether there is such a column, and it is or holds a CHAR(n). */
    public boolean isPadded(String name) {
        return Stream.of(schema.fields())
                .anyMatch(column -> column.name().equalsIgnoreCase(name) && Schemas.isPadded(column));
    }

    /** The type at a path through structs, or null if there is none. */
    public @Nullable DataType typeAt(String[] path) {
        DataType type = schema;
        for (String step : path) {
            if (!(type instanceof StructType struct)
                    || struct.getFieldIndex(step).isEmpty()) {
                return null;
            }
            type = struct.apply(step).dataType();
        }
        return type;
    }
}
