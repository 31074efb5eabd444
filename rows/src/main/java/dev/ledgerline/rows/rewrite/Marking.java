package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.parquet.FileStatistics;
import dev.ledgerline.parquet.ParquetFile;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.data.FileWriter;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.duck.Engine;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Deletes rows by adding their files again with longer deletion vectors. */
record Marking(Engine engine, TableDefinition table) {
    /** The keys of a larger file would outweigh the change, so workers fill them in later. */
    private static final int MOST_ROWS_WITH_KEYS = 10_000;

    /**
     * The new entries, by their numbers, of those files whose matches are better marked than rewritten.
     *
     * @param files with their statistics
     * @param matches a table with each row's {@link FileScan#ROW_ID}
     */
    Map<Integer, DataFile> mark(List<LocalFile> files, String matches) {
        Map<Integer, DataFile> marked = new TreeMap<>();
        if (table.writesDeletionVectors()) {
            rowsOf(matches).forEach((number, rows) -> {
                DataFile entry = without(files.get(number), rows);
                if (entry != null) {
                    marked.put(number, entry);
                }
            });
        }
        return marked;
    }

    /** They cross from DuckDB as masks of 32. */
    private Map<Integer, RoaringBitmap> rowsOf(String matches) {
        Map<Integer, RoaringBitmap> byFile = new TreeMap<>();
        String words = "SELECT %1$s, %2$s >> 5 << 5, bit_or(1::BIGINT << (%2$s & 31)) FROM %3$s GROUP BY ALL"
                .formatted(FileScan.FILE_NUMBER, FileScan.ROW_IN_FILE, matches);
        engine.forEachRow(words, word -> {
            RoaringBitmap rows = byFile.computeIfAbsent(word.getInt(1), number -> new RoaringBitmap());
            int first = (int) word.getLong(2);
            for (long mask = word.getLong(3); mask != 0; mask &= mask - 1) {
                rows.add(first + Long.numberOfTrailingZeros(mask));
            }
        });
        return byFile;
    }

    private @Nullable DataFile without(LocalFile file, RoaringBitmap rows) {
        DataFile entry = file.entry();
        long stated = entry.stats() == null ? 0 : FileStatistics.rowsIn(entry.stats());
        rows.or(DeletedRows.of(entry.deletionVector()));
        DeletionVector vector = DeletedRows.toVectorIfWorthwhile(rows, stated);
        if (vector == null
                || stated
                        != ParquetFile.open(List.of(file.path()), List.of(file.location()))
                                .get(0)
                                .rows()) {
            return null;
        }
        return entry.withDeletionVector(vector)
                .withKeys(stated <= MOST_ROWS_WITH_KEYS ? FileWriter.keysOf(file.path(), table, engine) : Map.of());
    }
}
