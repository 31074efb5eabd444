package dev.ledgerline.spark.scan;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.cache.SpareFolder;
import dev.ledgerline.core.store.Store;
import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The row groups of a file whose middles lie in {@code length} bytes from {@code start}. */
public record FilePart(
        String path,
        @Nullable String root,
        long size,
        long modificationTime,
        Map<String, @Nullable String> partitionValues,
        @Nullable DeletionVector vector,
        @Nullable Long crc32c,
        long start,
        long length)
        implements Serializable {
    /** Covers every row group that is left, whatever size was committed. */
    private static final long TO_THE_END = 1L << 60;

    private static final int MOST_PARTS = 10_000;

    public static FilePart whole(DataFile file) {
        return of(file, 0, TO_THE_END);
    }

    /** Parts of about equal length, of up to {@code mostBytes}. */
    public static List<FilePart> cut(DataFile file, long mostBytes) {
        long count = Math.min(MOST_PARTS, 1 + Math.max(0, file.size() - 1) / mostBytes);
        long length = file.size() / count;
        return LongStream.range(0, count)
                .mapToObj(i -> of(file, i * length, i == count - 1 ? TO_THE_END : length))
                .toList();
    }

    private static FilePart of(DataFile file, long start, long length) {
        return new FilePart(
                file.path(),
                file.root(),
                file.size(),
                file.modificationTime(),
                new HashMap<>(file.partitionValues()),
                file.deletionVector(),
                file.crc32c(),
                start,
                length);
    }

    /** The same where Delta's vacuum cannot take it, if it is an imported file with a spare. */
    FilePart lasting(String tableFolder, Function<String, Store> stores) {
        String folder = root == null ? null : SpareFolder.toRead(root, tableFolder, path, size, stores);
        return new FilePart(path, folder, size, modificationTime, partitionValues, vector, crc32c, start, length);
    }

    public long bytes() {
        return Math.min(length, size - start);
    }

    public DataFile file() {
        return new DataFile(path, size, modificationTime, partitionValues, null, true, root, Map.of(), vector, crc32c);
    }
}
