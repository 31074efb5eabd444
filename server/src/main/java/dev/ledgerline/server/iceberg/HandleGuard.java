package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.parquet.EmptyFile;
import dev.ledgerline.server.iceberg.TaskFormat.DeleteFile;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Makes a plan unreadable to a handle that it was not made for. All handles of one catalog object send the same request,
 * but each reads the reply with its own metadata. So a plan uses something that only the right load has listed: for Java a
 * partition spec, and for PyIceberg, which ignores an unknown spec, a name in the name mapping.
 */
enum HandleGuard {
    /** Stops the handles of an earlier table of the name. */
    TABLE,

    /** Stops those of other versions too. */
    VERSION;

    /** Keeps a version's spec id within an int. */
    private static final int DISTINCT_VERSIONS = 1 << 29;

    /** That of a spec without fields. A version's counts on from the table's own two. */
    int specId(TableInfo table, long version) {
        return this == TABLE
                ? TableMetadata.unpartitionedSpecId(table)
                : TableMetadata.specId(table, false) + 2 + (int) (version % DISTINCT_VERSIONS);
    }

    static void addNamesTo(ArrayNode nameMapping, TableInfo loaded) {
        nameMapping
                .addObject()
                .put("field-id", EmptyDeletes.UNUSED_ID)
                .putArray("names")
                .add(TABLE.column(loaded, loaded.version()))
                .add(VERSION.column(loaded, loaded.version()));
    }

    /** PyIceberg's error shows it. */
    private String column(TableInfo table, long version) {
        return "load_this_table_again_" + IcebergSchema.uuidOf(table) + (this == TABLE ? "" : "_" + version);
    }

    /** What a page's lists of tasks and of delete files begin with. The task may be empty. */
    record Lead(String task, List<DeleteFile> deletes) {
        static final Lead NONE = new Lead("", List.of());
    }

    /** Stores the files that the page's reader will open. */
    Lead provide(TableInfo table, PlanTask page, boolean isEmpty) {
        long version = page.version();
        if (page.reader() != Reader.PYICEBERG && !isEmpty) {
            // Java looks up the spec even of a delete file that no task refers to, if there is any task.
            return new Lead("", List.of(new DeleteFile(EmptyDeletes.entry(table, specId(table, version)), Map.of())));
        } else if (page.from() != null) {
            return Lead.NONE;
        }
        try {
            if (page.reader() != Reader.PYICEBERG) {
                byte[] file =
                        EmptyFile.withColumn(TABLE.column(table, version), OptionalInt.of(EmptyDeletes.UNUSED_ID));
                return taskOf(table, version, file, List.of());
            }
            // With a vector, count() opens the file too. With two, Polars' own reader leaves the scan to PyIceberg.
            List<DeleteFile> vectors =
                    List.of(EmptyVectors.provideBlank(table, "blank-1"), EmptyVectors.provideBlank(table, "blank-2"));
            return taskOf(table, version, EmptyFile.withColumn(column(table, version), OptionalInt.empty()), vectors);
        } catch (StoreException e) {
            throw LedgerlineException.badRequest("This catalog object has loaded the table more than once, and the file"
                    + " that tells its handles apart cannot be stored. Load the table through a new catalog object. "
                    + e.detail());
        }
    }

    private Lead taskOf(TableInfo table, long version, byte[] file, List<DeleteFile> deletes) {
        ObjectNode task = JsonNodeFactory.instance.objectNode().put("residual-filter", true);
        task.putObject("data-file")
                .put("spec-id", specId(table, version))
                .put("content", "data")
                .put("file-format", "parquet")
                .put("file-path", PlanFiles.provide(table, "no-rows", ".guard", file))
                .put("file-size-in-bytes", file.length)
                .put("record-count", 0)
                .putArray("partition");
        IntStream.range(0, deletes.size()).forEach(index -> task.withArrayProperty("delete-file-references")
                .add(index));
        return new Lead(task.toString(), deletes);
    }
}
