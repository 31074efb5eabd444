package dev.ledgerline.parquet;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TException;

/**
 * A Parquet file on this machine.
 *
 * @param name what messages call it, since {@code path} may be a copy
 */
public record ParquetFile(Path path, String name, Layout layout, long rows) {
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
        public Object likeness(Predicate<String> isRead) {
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

    /** Hands over the chunks of some columns too. */
    static ParquetFile open(Path path, String name, Predicate<String> columns, Consumer<StoredChunk> chunks) {
        return FileBytes.reading(path, name, file -> {
            try {
                FooterParser footer = FooterParser.parse(file, FooterParser.Limits.NONE, columns, chunks);
                return new ParquetFile(path, name, footer.layout(), footer.rowsInGroups());
            } catch (TException e) {
                throw unreadable(name, e);
            }
        });
    }

    public static LedgerlineException unreadable(String name, Exception cause) {
        return new LedgerlineException(
                ErrorCode.BAD_REQUEST,
                name + " cannot be read as Parquet (" + Objects.requireNonNullElse(cause.getMessage(), cause.toString())
                        + "). Is it cut short?",
                cause);
    }

    /** What DuckDB is to open for files of one layout: themselves, or copies at new paths that it does not misread. */
    public static List<Path> readablePaths(List<ParquetFile> alike, Supplier<Path> scratch) {
        boolean copies = alike.get(0).layout.needsCopy();
        return alike.stream()
                .map(file -> copies ? AmendedCopy.of(file, scratch.get()) : file.path)
                .toList();
    }

    /** Reads the footers on all cores, and keeps one layout for all the files that share it. */
    public static List<ParquetFile> open(List<Path> paths, List<String> names) {
        Map<Layout, Layout> layouts = new ConcurrentHashMap<>();
        return IntStream.range(0, paths.size())
                .parallel()
                .mapToObj(i -> {
                    ParquetFile file = open(paths.get(i), names.get(i), column -> false, chunk -> {});
                    return new ParquetFile(
                            file.path, file.name, layouts.computeIfAbsent(file.layout, first -> first), file.rows);
                })
                .toList();
    }

    /** Opens a user's files, of which some may be copies of a table's, with checksums. */
    public static List<ParquetFile> open(List<Path> paths) {
        paths.parallelStream().forEach(path -> CheckedFile.requireWhole(path, path.toString()));
        return open(paths, paths.stream().map(Path::toString).toList());
    }
}
