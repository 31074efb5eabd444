package dev.ledgerline.rows.data;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.ValueText;
import dev.ledgerline.rows.parquet.ParquetGroup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Finds the partition values of files that hold their partition columns. */
public final class StoredPartitions {
    private StoredPartitions() {}

    /** The values of {@code columns} in each file; none for a file without rows. A file with several is refused. */
    public static List<Map<String, @Nullable String>> read(Engine engine, List<Field> columns, ParquetGroup group) {
        List<Map<String, @Nullable String>> partitions = new ArrayList<>();
        group.files().forEach(file -> partitions.add(new LinkedHashMap<>()));
        if (columns.isEmpty()) {
            return partitions;
        }
        StringJoiner values = new StringJoiner(", ");
        StringJoiner texts = new StringJoiner(", ");
        for (int i = 0; i < columns.size(); i++) {
            values.add(FileScan.storedValue(group, columns.get(i)) + " AS p" + i);
            texts.add(ValueText.of("p" + i, columns.get(i).type()));
        }
        String distinct = "SELECT file, %s FROM (SELECT DISTINCT file_index AS file, %s FROM %s)"
                .formatted(texts, values, group.source());
        engine.forEachRow(distinct, row -> {
            int file = row.getInt(1);
            Map<String, @Nullable String> partition = partitions.get(file);
            if (!partition.isEmpty()) {
                throw LedgerlineException.badRequest(group.files().get(file).name()
                        + " holds rows of more than one partition. Append it without --register, which splits it.");
            }
            for (int i = 0; i < columns.size(); i++) {
                partition.put(columns.get(i).name(), row.getString(i + 2));
            }
        });
        return partitions;
    }
}
