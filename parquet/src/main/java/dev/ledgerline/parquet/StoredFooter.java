package dev.ledgerline.parquet;

import dev.ledgerline.api.schema.DataType.Primitive;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;

/**
 * What the footer of a file in a store says, apart from its row groups.
 *
 * @param schema depth first, from its root
 * @param doubtedNulls the columns with a chunk that is said to hold only nulls, and may hold values
 * @param nullDictionaries the paths of the leaves that have a chunk of only nulls, and that Arrow reads as dictionaries
 * @param narrowIntegers by their places, the leaves of 32 bits whose bounds lie within a narrower type
 */
public record StoredFooter(
        List<SchemaElement> schema,
        long records,
        Origin origin,
        Set<String> doubtedNulls,
        List<List<String>> nullDictionaries,
        Map<Integer, Primitive> narrowIntegers) {
    /** A limit on the schema for a process with little memory. */
    public static final int SMALL_SCHEMA_BYTES = 256 << 10;

    static final int LONGEST_VALUE_BYTES = 1 << 20;

    /**
     * Null if the file is absent or is no Parquet, which every client finds out for itself.
     *
     * @param statedSize saves a request when it is right. Clients do not all rely on it, so it may be wrong
     * @param schemaBytes bounds the memory: a longer schema is refused
     */
    public static @Nullable StoredFooter of(Store store, String name, long statedSize, int schemaBytes) {
        return of(store, name, statedSize, schemaBytes, Set.of(), chunk -> {});
    }

    /** Also hands over, one at a time, the chunks of the file's columns that have these exact names. */
    public static @Nullable StoredFooter of(
            Store store,
            String name,
            long statedSize,
            int schemaBytes,
            Set<String> columns,
            Consumer<StoredChunk> chunks) {
        try {
            StoredFooter footer = endingAt(store, name, statedSize, schemaBytes, columns::contains, chunks);
            long size = footer == null ? store.size(name) : statedSize;
            return size == statedSize ? footer : endingAt(store, name, size, schemaBytes, columns::contains, chunks);
        } finally {
            store.distrust(name);
        }
    }

    /** Of a file on this machine, which messages call {@code name}. */
    public static StoredFooter of(Path path, String name) {
        return FileBytes.reading(path, name, StoredFooter::of);
    }

    /** Refuses a file that is no Parquet. */
    public static StoredFooter of(FileBytes file) {
        try {
            return FooterParser.parse(file, FooterParser.Limits.NONE, column -> false, chunk -> {})
                    .footer();
        } catch (TException e) {
            throw ParquetFile.unreadable(file.name(), e);
        }
    }

    /** Hands over every chunk. Null also if the file has another size. */
    static @Nullable StoredFooter ofSize(Store store, String name, long size, Consumer<StoredChunk> chunks) {
        try {
            return endingAt(store, name, size, SMALL_SCHEMA_BYTES, column -> true, chunks);
        } finally {
            store.distrust(name);
        }
    }

    private static @Nullable StoredFooter endingAt(
            Store store,
            String name,
            long size,
            int schemaBytes,
            Predicate<String> columns,
            Consumer<StoredChunk> chunks) {
        if (size < Trailer.BYTES) {
            return null;
        }
        try {
            FooterParser.Limits limits = new FooterParser.Limits(schemaBytes, LONGEST_VALUE_BYTES);
            return FooterParser.parse(FileBytes.of(store, name, size), limits, columns, chunks)
                    .footer();
        } catch (CorruptException | TException absentOrDamaged) {
            return null;
        }
    }

    /** Whether both files store the same columns in the same way. */
    public boolean isAlike(StoredFooter other) {
        return schema.equals(other.schema)
                && origin.equals(other.origin)
                && narrowIntegers.equals(other.narrowIntegers);
    }

    /** Empty if the schema is malformed, which every engine finds out for itself. */
    public Optional<StoredSchema> columns() {
        try {
            return Optional.of(new StoredSchema(schema, narrowIntegers));
        } catch (RuntimeException malformed) {
            return Optional.empty();
        }
    }
}
