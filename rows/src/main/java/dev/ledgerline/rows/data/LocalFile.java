package dev.ledgerline.rows.data;

import dev.ledgerline.client.DataFile;
import dev.ledgerline.parquet.FileStatistics;
import dev.ledgerline.parquet.ParquetFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * A data file, and the place on this machine where DuckDB can open it.
 *
 * @param location where its user would look for it, since {@code path} may be a copy
 */
public record LocalFile(DataFile entry, Path path, String location) {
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

    static List<ParquetFile> open(List<LocalFile> files) {
        return ParquetFile.open(paths(files), locations(files));
    }

    public static List<Path> paths(List<LocalFile> files) {
        return files.stream().map(LocalFile::path).toList();
    }

    public static List<String> locations(List<LocalFile> files) {
        return files.stream().map(LocalFile::location).toList();
    }
}
