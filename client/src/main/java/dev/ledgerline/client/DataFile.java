package dev.ledgerline.client;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.TableInfo;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A data file, as it is committed and as plans list it.
 *
 * @param path the literal name under the table's folder, or under {@code root}
 * @param modificationTime milliseconds since 1970, or 0 if unknown
 * @param partitionValues each partition column's value as text; null or empty text is SQL's null
 * @param stats Delta Lake's statistics as JSON text, so that every number stays exact
 * @param dataChange false if the commit that adds the file only rearranges rows
 * @param root the read-only folder that holds an imported file
 * @param keys by key column. Plans do not list them, so an entry that is added again lacks them until workers have read them
 * @param deletionVector the rows that a reader must skip. Statistics and keys cover those too
 * @param crc32c of the whole file, unsigned. Readers refuse a file that has another
 */
public record DataFile(
        String path,
        long size,
        long modificationTime,
        Map<String, @Nullable String> partitionValues,
        @Nullable String stats,
        boolean dataChange,
        @Nullable String root,
        Map<String, Keys> keys,
        @Nullable DeletionVector deletionVector,
        @Nullable Long crc32c) {

    /** A file without a checksum. */
    public DataFile(
            String path,
            long size,
            long modificationTime,
            Map<String, @Nullable String> partitionValues,
            @Nullable String stats,
            boolean dataChange,
            @Nullable String root,
            Map<String, Keys> keys,
            @Nullable DeletionVector deletionVector) {
        this(path, size, modificationTime, partitionValues, stats, dataChange, root, keys, deletionVector, null);
    }

    /** A file without a deletion vector either. */
    public DataFile(
            String path,
            long size,
            long modificationTime,
            Map<String, @Nullable String> partitionValues,
            @Nullable String stats,
            boolean dataChange,
            @Nullable String root,
            Map<String, Keys> keys) {
        this(path, size, modificationTime, partitionValues, stats, dataChange, root, keys, null);
    }

    /** A file without keys either. */
    public DataFile(
            String path,
            long size,
            long modificationTime,
            Map<String, @Nullable String> partitionValues,
            @Nullable String stats,
            boolean dataChange,
            @Nullable String root) {
        this(path, size, modificationTime, partitionValues, stats, dataChange, root, Map.of());
    }

    public static DataFile of(String path, long size) {
        return new DataFile(path, size, 0, Map.of(), null, true, null);
    }

    /** The files that JSON Lines of actions add. */
    public static List<DataFile> parse(InputStream actions) {
        try {
            List<DataFile> files = new ArrayList<>();
            ActionReader lines = new ActionReader(actions);
            for (ActionReader.Kind kind = lines.advance(); kind != ActionReader.Kind.NOTHING; kind = lines.advance()) {
                if (kind == ActionReader.Kind.ADD) {
                    files.add(lines.added());
                }
            }
            return files;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public DataFile withModificationTime(long modificationTime) {
        return new DataFile(
                path, size, modificationTime, partitionValues, stats, dataChange, root, keys, deletionVector, crc32c);
    }

    public DataFile withPartitionValues(Map<String, @Nullable String> partitionValues) {
        return new DataFile(
                path, size, modificationTime, partitionValues, stats, dataChange, root, keys, deletionVector, crc32c);
    }

    public DataFile withStats(@Nullable String stats) {
        return new DataFile(
                path, size, modificationTime, partitionValues, stats, dataChange, root, keys, deletionVector, crc32c);
    }

    public DataFile withDataChange(boolean dataChange) {
        return new DataFile(
                path, size, modificationTime, partitionValues, stats, dataChange, root, keys, deletionVector, crc32c);
    }

    public DataFile withKeys(Map<String, Keys> keys) {
        return new DataFile(
                path, size, modificationTime, partitionValues, stats, dataChange, root, keys, deletionVector, crc32c);
    }

    public DataFile withDeletionVector(@Nullable DeletionVector deletionVector) {
        return new DataFile(
                path, size, modificationTime, partitionValues, stats, dataChange, root, keys, deletionVector, crc32c);
    }

    public DataFile withCrc32c(@Nullable Long crc32c) {
        return new DataFile(
                path, size, modificationTime, partitionValues, stats, dataChange, root, keys, deletionVector, crc32c);
    }

    public long deletedRows() {
        return deletionVector == null ? 0 : deletionVector.cardinality();
    }

    /** Where the file lies, given its table's {@link TableInfo#location()}. */
    public String location(String tableLocation) {
        String folder = root == null ? tableLocation : root;
        return folder.endsWith("/") ? folder + path : folder + "/" + path;
    }
}
