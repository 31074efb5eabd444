package dev.ledgerline.rows.parquet;

import dev.ledgerline.parquet.CheckedFile;
import dev.ledgerline.parquet.Meaning;
import dev.ledgerline.parquet.Origin;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file on this machine.
 *
 * @param name what messages call it, since {@code path} may be a copy
 */
public record ParquetFile(Path path, String name, Layout layout) {
    /**
     * Equal for files that store the same columns in the same way. The schema is depth first, from its root.
     *
     * @param doubtsNulls whether a chunk that is said to hold only nulls may hold values
     * @param meanings what the writer noted of the columns' leaves
     * @param unknownAnnotations the elements from which an annotation was taken that is newer than this reader
     * @param obstacle says which column DuckDB cannot decode, if there is one
     */
    public record Layout(
            List<SchemaElement> schema,
            Origin origin,
            boolean doubtsNulls,
            Map<String, List<Meaning>> meanings,
            Set<SchemaElement> unknownAnnotations,
            @Nullable String obstacle) {
        /** Equal for files that DuckDB can read some columns of together. It finds them by name, in any letter case. */
        Object likeness(Predicate<String> isRead) {
            Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
            Set<List<SchemaElement>> columns = new HashSet<>();
            for (int start = 1, end = 1; start < schema.size(); start = end) {
                for (int open = 1; open > 0 && end < schema.size(); end++) {
                    open += schema.get(end).getNum_children() - 1;
                }
                String name = schema.get(start).getName();
                if (!names.add(name) || name.equalsIgnoreCase("file_index")) {
                    return this;
                }
                if (isRead.test(name)) {
                    columns.add(schema.subList(start, end));
                }
            }
            return needsCopy() ? this : List.of(columns, origin);
        }

        boolean needsCopy() {
            try {
                return doubtsNulls
                        || !unknownAnnotations.isEmpty()
                        || !AmendedCopy.amend(schema).equals(schema);
            } catch (RuntimeException malformed) {
                // The file's own group refuses it by name.
                return true;
            }
        }
    }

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

    /** Opens a user's files, of which some may be copies of a table's, with checksums. */
    public static List<ParquetFile> open(List<Path> paths) {
        paths.parallelStream().forEach(path -> CheckedFile.requireWhole(path, path.toString()));
        return open(paths, paths.stream().map(Path::toString).toList());
    }
}
