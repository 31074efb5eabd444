package dev.ledgerline.delta.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.Fields;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.delta.importer.FileSource;
import dev.ledgerline.delta.importer.Layouts;
import dev.ledgerline.parquet.FileColumn;
import dev.ledgerline.parquet.ForeignFooter;
import dev.ledgerline.parquet.StoredSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** The current snapshot of an Iceberg table, with its current columns. */
public final class IcebergSnapshot implements FileSource {
    static final String REMEDY =
            " Nothing was imported. Change the table in Iceberg first, or copy its rows with Spark.";

    private final TableMetadata metadata;
    private final IcebergSchema schema;
    private final List<FieldNode> nodes;
    private final Manifests manifests;
    private final Deletes deletes;
    private final Partitions partitions;
    private final Store root;
    private final Layouts<Integer> layouts = new Layouts<>();
    private final List<FileShape> shapes = new ArrayList<>();
    private final Map<FileShape, Long> bytes = new HashMap<>();
    private final List<Map<List<String>, String>> newNames = new ArrayList<>();

    /** Of the files that have deletes. */
    private final Map<String, Long> sequences = new ConcurrentHashMap<>();

    /** The innermost that holds all data files. Null while none is known. */
    private @Nullable String commonFolder;

    /** As Iceberg spells the root, whose own location has no symbolic link. */
    private final String prefix;

    private @Nullable TableDefinition earlier;

    /**
     * Reads the metadata and all manifests, and refuses what they show not to fit.
     *
     * @param deletesBytes the memory for the positions of deleted rows
     */
    public IcebergSnapshot(String metadataFile, long deletesBytes) {
        metadata = new TableMetadata(metadataFile);
        schema = new IcebergSchema(metadata.schema());
        nodes = TableDefinition.of(schema.columns(), List.of()).nodes();
        manifests = new Manifests(metadata);
        deletes = new Deletes(manifests, metadata.locations(), deletesBytes);
        partitions = new Partitions(metadata, schema.columns());
        manifests.forEachDataFile(this::inspect);
        String own = metadata.locations().actual();
        prefix = (commonFolder == null || (commonFolder + "/").startsWith(own + "/") ? own : commonFolder) + "/";
        root = Stores.open(prefix);
    }

    private void inspect(Manifests.Entry file) {
        if (!file.text("file_format").equalsIgnoreCase("parquet")) {
            throw refusal(file.location(), "is " + file.text("file_format") + ", and not Parquet");
        }
        deletes.requireNoneByEquality(file);
        partitions.narrowTo(file);
        String folder = Objects.requireNonNullElse(commonFolder, Locations.folderOf(file.location()));
        while (!file.location().startsWith(folder + "/")) {
            folder = Locations.folderOf(folder);
            if (folder.equals("/") || folder.equals("s3:/")) {
                throw refusal(file.location(), "shares no folder with the table's other files, in " + commonFolder);
            }
        }
        commonFolder = folder;
    }

    public long snapshotId() {
        return metadata.snapshot().path("snapshot-id").asLong(-1);
    }

    @Override
    public String title() {
        return "Iceberg table";
    }

    @Override
    public Store root() {
        return root;
    }

    @Override
    public String identity() {
        return "iceberg:" + metadata.uuid();
    }

    /** A column that was dropped and added again has its old name and type, so only its id tells. */
    @Override
    public void follow(TableDefinition table) {
        Map<Integer, String> now = new HashMap<>();
        Fields.all(schema.columns()).forEach(field -> now.put(field.mappingId(), field.name()));
        for (Field field : Fields.all(table.schema())) {
            if (!field.name().equals(now.get(field.mappingId()))) {
                throw LedgerlineException.badRequest("Iceberg has renamed or dropped the column '" + field.name()
                        + "' since the last import. Import into a new table, or drop this one first.");
            }
        }
        earlier = table;
    }

    @Override
    public void forEachFile(Consumer<File> action) {
        manifests.forEachDataFile(file -> {
            String path = file.location().substring(prefix.length());
            String deleted = deletes.idOf(file.location(), file.sequence());
            if (!deleted.isEmpty()) {
                sequences.put(path, file.sequence());
            }
            action.accept(new File(
                    path,
                    file.number("file_size_in_bytes"),
                    0,
                    null,
                    partitions.valuesOf(file),
                    file.number("record_count"),
                    deleted,
                    file.spec()));
        });
    }

    @Override
    public Described describe(File file, ForeignFooter footer) {
        String location = prefix + file.path();
        int number = layouts.of(footer, () -> admit(footer, location));
        FileShape shape;
        synchronized (shapes) {
            shape = shapes.get(number);
            bytes.merge(shape, file.size(), Long::sum);
        }
        requireIdentitiesStored(file, shape, location);
        return new Described(
                footer.statistics((path, type) -> {
                    Leaf leaf = shape.leaves().get(path);
                    return leaf == null
                                    || file.partitionValues()
                                            .containsKey(leaf.path().get(0))
                            ? null
                            : leaf;
                }),
                number);
    }

    private int admit(ForeignFooter footer, String location) {
        StoredSchema stored = footer.columns(location);
        FileColumn row = FileColumn.of(footer.layout().schema());
        var mapping = row.hasIds() ? null : metadata.nameMapping();
        if (!row.hasIds() && mapping == null) {
            throw refusal(location, "has no field ids, and the table no name mapping, so its columns are in doubt");
        }
        FileShape shape = FileShape.of(row, nodes, mapping);
        Map<Integer, String> names = shape.namesById();
        if (names.size()
                != shape.fields().stream()
                        .filter(field -> field.id() != FileShape.STRANGER)
                        .count()) {
            throw refusal(location, "holds one of the table's fields twice");
        }
        // No file has a name with NUL, so a field that this one lacks is compared with nothing.
        for (Field column : schema.columns(id -> names.getOrDefault(id, "\0" + id))) {
            ForeignFooter.misfit(stored, column).ifPresent(problem -> {
                throw refusal(location, problem);
            });
        }
        for (Field field : schema.withInitialDefault()) {
            if (!names.containsKey(field.mappingId())) {
                throw refusal(
                        location, "lacks the column '" + field.name() + "', whose initial-default Iceberg fills in");
            }
        }
        synchronized (shapes) {
            if (!shapes.contains(shape)) {
                shapes.add(shape);
            }
            return shapes.indexOf(shape);
        }
    }

    /** Iceberg takes such a column's value from the manifest, and a file that came from Hive does not have it. */
    private void requireIdentitiesStored(File file, FileShape shape, String location) {
        for (int id : partitions.identities(file.spec())) {
            if (id != 0
                    && partitions.columns().stream().noneMatch(column -> column.mappingId() == id)
                    && shape.fields().stream().noneMatch(field -> field.id() == id)) {
                Fields.all(schema.columns()).stream()
                        .filter(field -> field.mappingId() == id)
                        .findFirst()
                        .ifPresent(field -> {
                            throw refusal(
                                    location,
                                    "lacks the column '" + field.name() + "', which cannot partition all of the table");
                        });
            }
        }
    }

    @Override
    public TableDefinition definition() {
        PhysicalNames names = new PhysicalNames(nodes, bytes, earlier);
        shapes.forEach(shape -> newNames.add(names.changesTo(shape)));
        TableDefinition table = TableDefinition.of(
                schema.columns(names::of),
                partitions.columns().stream().map(Field::name).toList());
        return Comments.on(table, metadata.property("comment"));
    }

    @Override
    public Map<List<String>, String> newNames(int shape) {
        return newNames.get(shape);
    }

    @Override
    public Roaring64NavigableMap deletedRows(File file) {
        return deletes.of(prefix + file.path(), Objects.requireNonNull(sequences.get(file.path())));
    }

    @Override
    public List<String> identifiers() {
        return schema.identifiers();
    }

    @Override
    public List<String> leftBehind() {
        List<String> left = new ArrayList<>();
        metadata.fieldsOf(metadata.defaultSpec()).forEach(field -> {
            int source = field.path("source-id").asInt();
            String transform = field.path("transform").asText();
            boolean isKept = transform.equals("identity")
                    && partitions.columns().stream().anyMatch(column -> column.mappingId() == source);
            if (!isKept && !transform.equals("void")) {
                left.add("the partitioning by " + field.path("name").asText() + " (" + transform + ")");
            }
        });
        schema.withWriteDefault().forEach(column -> left.add("the default of " + column));
        return left;
    }

    private static LedgerlineException refusal(String file, String problem) {
        return LedgerlineException.badRequest(file + " " + problem + "." + REMEDY);
    }
}
