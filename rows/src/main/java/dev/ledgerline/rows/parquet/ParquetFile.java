package dev.ledgerline.rows.parquet;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.parquet.format.SchemaElement;

/**
 * A Parquet file on this machine.
 *
 * @param name what messages call it, since {@code path} may be a copy
 */
public record ParquetFile(Path path, String name, Layout layout) {
    /** Equal for files that store the same columns in the same way. The schema is depth first, from its root. */
    public record Layout(List<SchemaElement> schema, Origin origin) {}

    /** Reads the footers on all cores, and keeps one layout for all the files that share it. */
    public static List<ParquetFile> open(List<Path> paths, List<String> names) {
        Map<Layout, Layout> layouts = new ConcurrentHashMap<>();
        return IntStream.range(0, paths.size())
                .parallel()
                .mapToObj(i -> {
                    Layout layout = RawFooter.of(paths.get(i), names.get(i)).layout();
                    return new ParquetFile(paths.get(i), names.get(i), layouts.computeIfAbsent(layout, first -> first));
                })
                .toList();
    }

    public static List<ParquetFile> open(List<Path> paths) {
        return open(paths, paths.stream().map(Path::toString).toList());
    }
}
