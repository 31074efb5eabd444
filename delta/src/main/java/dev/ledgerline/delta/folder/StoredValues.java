package dev.ledgerline.delta.folder;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.Rounding;
import dev.ledgerline.core.action.ValueCodec;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.parquet.ForeignFooter;
import dev.ledgerline.parquet.Hazard;
import dev.ledgerline.parquet.Hazards;
import dev.ledgerline.parquet.Pages;
import dev.ledgerline.parquet.StoredColumn;
import dev.ledgerline.parquet.StoredPartitions;
import dev.ledgerline.parquet.StoredSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Compares folders' values with columns of the same names in the files. Readers take the folder's for every row. Thread-safe. */
final class StoredValues {
    private final Store root;
    private final MemoryBudget memory;
    private final Semaphore share;

    StoredValues(Store root, MemoryBudget memory) {
        this.root = root;
        this.memory = memory;
        share = Pages.newShare(memory, Use.PLAN);
    }

    /** Reads the column where the footer proves nothing. */
    void requireOnly(
            @Nullable String value, StoredColumn column, StoredSchema schema, ForeignFooter footer, String path) {
        Vector values = vectorOf(value, column.type());
        List<Hazard> doubts = List.of();
        if (values != null) {
            // A table needs a column besides those that partition it.
            List<Field> fields =
                    List.of(Field.of(column.name(), column.type()), Field.of(column.name() + "_", column.type()));
            TableDefinition table = TableDefinition.of(fields, List.of(column.name()));
            StoredPartitions stored = new StoredPartitions(table, only -> values, 0, pagesOf(path));
            footer.keptChunks().forEach(stored);
            doubts = stored.addedTo(new Hazards(table)
                    .of(schema, footer.layout().origin()).stream()
                            .filter(hazard -> hazard.cause() == Hazard.Cause.BOUNDS)
                            .toList());
        }
        if (values == null || doubts.stream().anyMatch(hazard -> hazard.cause() != Hazard.Cause.BOUNDS)) {
            throw LedgerlineException.badRequest(
                    "%s/%s has a column '%s' that may hold other values than its folder's, %s.%s"
                            .formatted(root.location(), path, column.name(), value, ParquetFolder.REMEDY));
        }
    }

    /** Null if the type has no such value. */
    private static @Nullable Vector vectorOf(@Nullable String value, DataType type) {
        if (!type.isScalar()) {
            return null;
        }
        ValueCodec codec = ValueCodec.of(type);
        Vector values = codec.kind().newVector();
        try {
            if (value != null) {
                codec.parse(value, Rounding.EXACT, values, 0);
            }
            return values;
        } catch (IllegalArgumentException noSuchValue) {
            return null;
        }
    }

    private Pages pagesOf(String path) {
        if (root.isRemote()) {
            return new Pages(memory, Use.PLAN, root, path, share);
        }
        try {
            // Readers follow symbolic links, which a store does not.
            Path file = Path.of(root.location(), path).toRealPath();
            Store folder = Stores.open(String.valueOf(file.getParent()));
            return new Pages(memory, Use.PLAN, folder, String.valueOf(file.getFileName()), share);
        } catch (IOException e) {
            throw StoreException.failed("read", root.location() + "/" + path, e);
        }
    }
}
