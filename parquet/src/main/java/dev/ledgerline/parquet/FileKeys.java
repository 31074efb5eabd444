package dev.ledgerline.parquet;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.api.KeyHashes;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.memory.Sizes;
import dev.ledgerline.core.run.KeyReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnMetaData;
import shaded.parquet.org.apache.thrift.TException;

/**
 * Reads the keys of one data file from its pages, since no statistic is good enough. It fetches only the footer and the
 * key columns, and tests whatever checksums the file has. Not thread-safe.
 */
public final class FileKeys implements KeyReader.OpenFile {
    /** For a hash in a set that is growing, and for a dictionary's entry. */
    private static final int BYTES_PER_KEY = 24;

    /** What all the readers of a process may take together. One large file needs more than any share of a budget. */
    private static final int PROCESS_BYTES = (int) Math.min(Runtime.getRuntime().maxMemory() / 2, Integer.MAX_VALUE);

    private static final int PAGE_BYTES = PROCESS_BYTES / 4;
    private static final Semaphore MEMORY = new Semaphore(PROCESS_BYTES, true);

    private final FileBytes file;
    private final List<Field> columns;
    private final long rows;

    /** By physical name. Engines differ on names that differ only in case, so all of those count. */
    private final Map<String, List<StoredChunk>> chunks = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    /** Reads the footer. */
    public FileKeys(FileBytes unchecked, TableDefinition table) {
        file = CheckedFile.checking(unchecked);
        columns = table.keyColumns().stream()
                .map(name -> table.column(name).orElseThrow())
                .toList();
        columns.forEach(column -> chunks.put(column.physicalName(), new ArrayList<>()));
        try {
            rows = FooterParser.parse(
                            file, FooterParser.Limits.NONE, chunks::containsKey, chunk -> chunksOf(chunk.column())
                                    .add(chunk))
                    .rowsInGroups();
        } catch (TException e) {
            throw ParquetFile.unreadable(file.name(), e);
        }
    }

    /** The keys of a file on this machine. A column that cannot be read is left to the workers, who report why. */
    public static Map<String, KeyHashes> of(Path path, TableDefinition table) {
        return table.keyColumns().isEmpty()
                ? Map.of()
                : FileBytes.reading(path, path.toString(), file -> new FileKeys(file, table).read(leftOut -> {}));
    }

    @Override
    public long mostBytes() {
        long keys = 0;
        long chunkBytes = 0;
        for (List<StoredChunk> column : chunks.values()) {
            keys += column.isEmpty() ? 0 : Math.max(0, Math.min(rows, KeyHash.MAX_FILE_KEYS));
            for (StoredChunk chunk : column) {
                ColumnMetaData sizes = chunk.metadata();
                chunkBytes =
                        Math.max(chunkBytes, sizes.getTotal_compressed_size() + sizes.getTotal_uncompressed_size());
            }
        }
        return BYTES_PER_KEY * keys + Math.min(chunkBytes, PAGE_BYTES);
    }

    /** A column that the file lacks is null in every row, so it has an empty set. */
    @Override
    public Map<String, KeyHashes> read(Consumer<String> leftOut) {
        long bytes = mostBytes();
        if (bytes > PROCESS_BYTES) {
            leftOut.accept("The keys of " + file.name() + " may take " + Sizes.describe(bytes)
                    + ". Give the workers more --memory.");
            return Map.of();
        }
        MEMORY.acquireUninterruptibly((int) bytes);
        try {
            return readColumns(leftOut);
        } finally {
            MEMORY.release((int) bytes);
        }
    }

    private Map<String, KeyHashes> readColumns(Consumer<String> leftOut) {
        Map<String, KeyHashes> keys = new LinkedHashMap<>();
        for (Field column : columns) {
            try {
                keys.put(column.name(), read(column));
            } catch (LedgerlineException e) {
                leftOut.accept(e.detail());
            } catch (IOException | RuntimeException e) {
                leftOut.accept(ParquetFile.unreadable(file.name(), e).detail());
            }
        }
        return keys;
    }

    private KeyHashes read(Field column) throws IOException {
        KeyHashes hashes = new KeyHashes();
        List<StoredChunk> stored = chunksOf(column.physicalName());
        long rowsRead = 0;
        long[] added = {0};
        for (StoredChunk chunk : stored) {
            requireType(chunk, column);
            ChunkKeys reader = new ChunkKeys(chunk, hash -> {
                hashes.add(hash);
                if (++added[0] % KeyHash.MAX_FILE_KEYS == 0) {
                    requireFew(hashes, column);
                }
            });
            Pages.forEach(file, chunk, PAGE_BYTES, reader::add);
            rowsRead += chunk.metadata().getNum_values();
        }
        if (!stored.isEmpty() && rowsRead < rows) {
            throw new IOException(
                    "the pages of '" + column.name() + "' hold " + rowsRead + " of its " + rows + " rows");
        }
        requireFew(hashes, column);
        return hashes;
    }

    private void requireFew(KeyHashes hashes, Field column) {
        if (hashes.size() > KeyHash.MAX_FILE_KEYS) {
            throw LedgerlineException.tooLarge(String.format(
                    Locale.ROOT,
                    "%s has over %,d values of '%s', which is the limit for one file. Split it.",
                    file.name(),
                    KeyHash.MAX_FILE_KEYS,
                    column.name()));
        }
    }

    private void requireType(StoredChunk chunk, Field column) {
        boolean isScalar = chunk.metadata().getPath_in_schemaSize() == 1 && chunk.levels() < 2;
        if (!isScalar || !ChunkKeys.serves(chunk.leaf(), column.type())) {
            throw LedgerlineException.badRequest("%s stores the key column '%s' as a %s, where the table's is a %s."
                    .formatted(
                            file.name(), column.name(), isScalar ? chunk.leaf().name() : "nested type", column.type()));
        }
    }

    private List<StoredChunk> chunksOf(String physicalName) {
        return chunks.getOrDefault(physicalName, List.of());
    }
}
