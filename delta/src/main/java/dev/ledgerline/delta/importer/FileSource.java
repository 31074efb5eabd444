package dev.ledgerline.delta.importer;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.parquet.FileStatistics;
import dev.ledgerline.parquet.ForeignFooter;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Parquet files that are to become a table, of which only their footers tell all that it needs. Serves one import. */
public interface FileSource {
    /**
     * A data file, as it is listed.
     *
     * @param path under the root
     * @param tag its ETag, if that is known
     * @param rows -1 if that is not known
     * @param deletes tells the rows that are deleted from it from any others, and is empty if none is
     * @param spec the id of its partition spec in Iceberg
     */
    record File(
            String path,
            long size,
            long modificationTime,
            @Nullable String tag,
            Map<String, @Nullable String> partitionValues,
            long rows,
            String deletes,
            int spec) {}

    /** What a footer has told. The shape is the same for all files that store the same fields under the same names. */
    record Described(FileStatistics statistics, int shape) {}

    /** What messages call it. */
    String title();

    /** The folder that holds all its files, which is only read. */
    Store root();

    /** Tells it from anything else that may be in that folder. */
    String identity();

    /** Whether its writers may give a file's name to another. */
    default boolean reusesNames() {
        return false;
    }

    /** Comes first, if the table holds files of an earlier import. */
    void follow(TableDefinition table);

    void forEachFile(Consumer<File> action);

    /** Refuses a file that does not fit. Thread-safe. */
    Described describe(File file, ForeignFooter footer);

    /** Comes after all files are described, and before the methods below. */
    TableDefinition definition();

    /** The names that the fields of such a file need in the table, by their paths in it. Empty if it has them all. */
    default Map<List<String>, String> newNames(int shape) {
        return Map.of();
    }

    /** For a file that has {@link File#deletes}. Thread-safe. */
    default Roaring64NavigableMap deletedRows(File file) {
        return new Roaring64NavigableMap();
    }

    /** The columns that it says identify a row. */
    default List<String> identifiers() {
        return List.of();
    }

    /** What the table does not take over, in words. */
    default List<String> leftBehind() {
        return List.of();
    }
}
