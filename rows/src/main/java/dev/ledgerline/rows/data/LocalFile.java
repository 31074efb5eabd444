package dev.ledgerline.rows.data;

import dev.ledgerline.client.DataFile;
import dev.ledgerline.core.run.DeletedRows;
import dev.ledgerline.parquet.Excerpt;
import dev.ledgerline.parquet.FileStatistics;
import dev.ledgerline.parquet.ParquetFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A data file, and the place on this machine where DuckDB can open it.
 *
 * @param location where its user would look for it, since {@code path} may be a copy
 * @param rows those of the file that {@code path} holds, or null for all
 */
public record LocalFile(
        DataFile entry,
        Path path,
        String location,
        @Nullable List<Excerpt.Span> rows) {
    public LocalFile(DataFile entry, Path path, String location) {
        this(entry, path, location, null);
    }

    public LocalFile(DataFile entry, Path path) {
        this(entry, path, path.toString());
    }

    public static List<DataFile> entries(List<LocalFile> files) {
        return files.stream().map(LocalFile::entry).toList();
    }

    /** The rows in files that this module has described. */
    public static long rowsOf(List<DataFile> files) {
        return files.stream()
                .mapToLong(file -> FileStatistics.rowsIn(Objects.requireNonNull(file.stats())))
                .sum();
    }

    /** By their places in {@link #path}. */
    RoaringBitmap deletedRows() {
        RoaringBitmap ofFile = DeletedRows.of(entry.deletionVector());
        if (rows == null) {
            return ofFile;
        }
        RoaringBitmap held = new RoaringBitmap();
        long place = 0;
        for (Excerpt.Span span : rows) {
            held.or(RoaringBitmap.addOffset(ofFile.selectRange(span.start(), span.end()), place - span.start()));
            place += span.end() - span.start();
        }
        return held;
    }

    /** The same file, read as if it had no deletion vector. */
    public LocalFile withDeletedRows() {
        return new LocalFile(entry.withDeletionVector(null), path, location, rows);
    }

    public static List<ParquetFile> open(List<LocalFile> files) {
        return ParquetFile.open(paths(files), locations(files));
    }

    public static List<Path> paths(List<LocalFile> files) {
        return files.stream().map(LocalFile::path).toList();
    }

    public static List<String> locations(List<LocalFile> files) {
        return files.stream().map(LocalFile::location).toList();
    }
}
