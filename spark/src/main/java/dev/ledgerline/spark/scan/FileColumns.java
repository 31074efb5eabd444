package dev.ledgerline.spark.scan;

import dev.ledgerline.spark.ColumnLayout;
import java.io.Serializable;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.catalog.MetadataColumn;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.jspecify.annotations.Nullable;

/**
 * The hidden columns that say which file a row is from.
 *
 * @param file the file's path in the table
 * @param group its {@link FileGroups group}, under a name that none of the table's own columns has
 * @param position its place in the file, if the table may have deletion vectors
 */
public record FileColumns(
        String file, String group, @Nullable String position) implements Serializable {
    private record Hidden(String name, DataType dataType, boolean isNullable) implements MetadataColumn {}

    public static FileColumns of(ColumnLayout layout) {
        return new FileColumns(
                unused("_file", layout),
                unused("_file_group", layout),
                layout.hasVectors() ? unused("_pos", layout) : null);
    }

    private static String unused(String name, ColumnLayout layout) {
        boolean taken = Stream.of(layout.schema().fieldNames()).anyMatch(name::equalsIgnoreCase);
        return taken ? unused("_" + name, layout) : name;
    }

    public MetadataColumn[] all() {
        // Spark takes only required columns for a row's id.
        Hidden path = new Hidden(file, DataTypes.StringType, position == null);
        Hidden number = new Hidden(group, DataTypes.IntegerType, true);
        return position == null
                ? new MetadataColumn[] {path, number}
                : new MetadataColumn[] {path, number, new Hidden(position, DataTypes.LongType, false)};
    }
}
