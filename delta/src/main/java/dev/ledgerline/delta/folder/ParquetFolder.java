package dev.ledgerline.delta.folder;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.delta.importer.FileSource;
import dev.ledgerline.delta.importer.Layouts;
import dev.ledgerline.parquet.ForeignFooter;
import dev.ledgerline.parquet.StoredColumn;
import dev.ledgerline.parquet.StoredSchema;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The table has every column that any file has, and is partitioned by the {@code column=value} folders. */
public final class ParquetFolder implements FileSource {
    static final String REMEDY = " Nothing was imported. Leave such files out with --skip, and copy their rows with"
            + " 'ledgerline append', which converts them.";

    private final Store root;
    private final FolderListing listing;
    private final MergedType row = new MergedType();
    private final FolderPartitions partitions = new FolderPartitions();
    private final Layouts<StoredSchema> layouts = new Layouts<>();
    private final StoredValues storedValues;

    /** Leaves out the paths under the folder that match one of the {@code skipped} globs. */
    public ParquetFolder(Store root, List<String> skipped, MemoryBudget memory) {
        this.root = root;
        storedValues = new StoredValues(root, memory);
        listing = new FolderListing(root, skipped);
    }

    @Override
    public String title() {
        return "folder";
    }

    @Override
    public Store root() {
        return root;
    }

    @Override
    public String identity() {
        return "parquet";
    }

    @Override
    public boolean reusesNames() {
        return true;
    }

    @Override
    public void follow(TableDefinition table) {
        row.add(new DataType.Struct(table.schema()), Collections.emptyIterator(), "the table");
        partitions.follow(table);
    }

    /** A folder without files is more likely a wrong name, or not mounted, than a table that has been emptied. */
    @Override
    public void forEachFile(Consumer<File> action) {
        long[] count = {0};
        listing.forEach(file -> {
            count[0]++;
            action.accept(new File(
                    file.name(),
                    file.size() >= 0 ? file.size() : root.size(file.name()),
                    file.storedMillis().orElse(0),
                    file.tag(),
                    FolderPartitions.valuesIn(file.name(), locationOf(file.name())),
                    -1,
                    "",
                    0));
        });
        if (count[0] == 0) {
            throw LedgerlineException.badRequest(root.location() + " holds no data files. Nothing was imported.");
        }
    }

    @Override
    public Described describe(File file, ForeignFooter footer) {
        String location = locationOf(file.path());
        StoredSchema schema = layouts.of(footer, () -> admit(footer.columns(location), location));
        Map<String, @Nullable String> values = file.partitionValues();
        if (footer.rows() > 0) {
            partitions.add(values, name -> schema.column(name).isPresent(), location);
            values.forEach((name, value) -> schema.column(name)
                    .ifPresent(column -> storedValues.requireOnly(value, column, schema, footer, file.path())));
        }
        return new Described(
                footer.statistics((path, type) -> values.keySet().stream().anyMatch(path.get(0)::equalsIgnoreCase)
                        ? null
                        : new Leaf(0, path, type)),
                0);
    }

    private StoredSchema admit(StoredSchema schema, String location) {
        for (Field column : schema.fields()) {
            ForeignFooter.misfit(schema, column).ifPresent(problem -> {
                throw LedgerlineException.badRequest(location + " " + problem + "." + REMEDY);
            });
        }
        synchronized (row) {
            row.add(
                    new DataType.Struct(schema.fields()),
                    schema.columns().stream()
                            .map(StoredColumn::leaves)
                            .flatMap(List::stream)
                            .iterator(),
                    location);
        }
        return schema;
    }

    @Override
    public TableDefinition definition() {
        synchronized (row) {
            return partitions.tableOf(row.fields()).withProperties(Map.of(SpareRoot.REUSES_NAMES, "true"));
        }
    }

    private String locationOf(String path) {
        return root.location() + "/" + path;
    }
}
