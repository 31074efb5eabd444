package dev.ledgerline.rows.verify;

import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.parquet.ParquetGroup;
import java.util.List;

/** Compares the partition columns that files hold with their entries. Some engines read the one, and some the other. */
final class PartitionCheck {
    private PartitionCheck() {}

    static List<String> falsehoods(Engine engine, TableDefinition table, List<LocalFile> files, ParquetGroup group) {
        List<Field> held = table.partitionColumns().stream()
                .filter(column -> group.schema().column(column.physicalName()).isPresent())
                .toList();
        if (held.isEmpty()) {
            return List.of();
        }
        List<String> names = held.stream().map(Field::name).toList();
        FileScan stored = new FileScan(engine, TableDefinition.of(held, List.of()), files, List.of(group));
        FileScan committed = new FileScan(engine, TableDefinition.of(held, names), files, List.of(group));
        return engine.list(
                "SELECT DISTINCT %s FROM ((%s) EXCEPT (%s)) ORDER BY 1"
                        .formatted(FileScan.FILE_NUMBER, stored.numberedRows(), committed.numberedRows()),
                row -> files.get(row.getInt(1)).location() + ": its rows have other values of " + names
                        + " than it was committed with. " + FileScan.REMEDY);
    }
}
