package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.core.upkeep.vacuum.StockFolders;
import dev.ledgerline.server.iceberg.Manifests.Added;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** PyIceberg makes a partition of each zero, and stores the rows of both in each. This refuses that, for one append. */
final class ZeroPartitions {
    private final List<String> floating;
    private final String ownFiles;
    private final Map<Map<String, @Nullable String>, Map<String, @Nullable String>> byUnsigned = new HashMap<>();

    ZeroPartitions(TableInfo table) {
        floating = table.definition().partitionColumns().stream()
                .filter(column -> IcebergFilter.isFloating(column.type()))
                .map(Field::name)
                .toList();
        ownFiles = StockFolders.of(table.id()).data() + "/";
    }

    /** Files outside its folder come from {@code add_files}, and were written by something else. */
    void requireNoTwin(Added file) {
        Map<String, @Nullable String> values = file.partitionValues();
        List<String> zeros = floating.stream()
                .filter(column -> "0.0".equals(values.get(column)) || "-0.0".equals(values.get(column)))
                .toList();
        if (zeros.isEmpty() || !file.path().startsWith(ownFiles)) {
            return;
        }
        Map<String, @Nullable String> unsigned = new HashMap<>(values);
        zeros.forEach(column -> unsigned.put(column, "0.0"));
        if (!byUnsigned.computeIfAbsent(unsigned, first -> values).equals(values)) {
            throw LedgerlineException.badRequest(
                    ("The append has both 0.0 and -0.0 in the partition column '%s', and PyIceberg has stored those rows twice."
                                    + " Nothing was written. Add 0.0 to the column first, which turns -0.0 into 0.0.")
                            .formatted(String.join("' or '", zeros)));
        }
    }
}
