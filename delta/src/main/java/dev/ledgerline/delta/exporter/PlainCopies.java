package dev.ledgerline.delta.exporter;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.delta.parquet.ParquetInput;
import dev.ledgerline.delta.parquet.ParquetOutput;
import dev.ledgerline.delta.parquet.WiderDecimals;
import java.util.HashMap;
import java.util.Map;
import org.apache.parquet.schema.MessageType;
import org.roaringbitmap.RoaringBitmap;

/**
 * Copies files that delta-rs or Polars could not read: without deleted rows, and with the table's decimals. Thread-safe.
 *
 * @param prefix of the copies' paths in {@code folder}, which nobody else uses
 */
record PlainCopies(TableDefinition table, Store folder, String prefix, long rowGroupBytes) {
    record Copy(String path, long size, long rows) {}

    Copy write(String path, RoaringBitmap deleted) {
        ParquetInput file = new ParquetInput(folder, path);
        MessageType schema = WiderDecimals.schemaOf(file.schema(), table.schema());
        boolean isWidened = !schema.equals(file.schema());
        // Spark's entries tell the calendar. Others, such as checksums and schemas, describe the original.
        Map<String, String> metadata = new HashMap<>(file.metadata());
        metadata.keySet().removeIf(key -> !key.matches("org\\.apache\\.spark\\.\\w+"));
        long[] rows = {0};
        long size = ParquetOutput.write(
                folder,
                prefix + path,
                schema,
                metadata,
                rowGroupBytes,
                copy -> file.forEachRowExcept(row -> row <= Integer.MAX_VALUE && deleted.contains((int) row), row -> {
                    rows[0]++;
                    copy.accept(isWidened ? WiderDecimals.rowOf(row, schema) : row);
                }));
        return new Copy(prefix + path, size, rows[0]);
    }
}
