package dev.ledgerline.api.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.ledgerline.api.LedgerlineException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A table's columns and settings. The constructor refuses an invalid one.
 *
 * @param retention how long old versions and removal records are kept
 * @param keyRetention how long idempotency keys are honoured
 * @param root the read-only folder that holds imported files
 * @param properties see {@link TableProperties}
 * @param fieldIds null while they are those that a new table of this schema gets. See {@link #nodes}
 * @param indexColumns those whose bounds are indexed whether or not plans use them. A struct's field has dots
 * @param keyColumns those whose values are indexed
 */
public record TableDefinition(
        List<Field> schema,
        List<String> partitionBy,
        int checkpointInterval,
        Duration retention,
        Duration keyRetention,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String root,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> properties,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FieldIds fieldIds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> indexColumns,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> keyColumns) {
    public static final int DEFAULT_CHECKPOINT_INTERVAL = 100;
    public static final Duration DEFAULT_RETENTION = Duration.ofDays(7);
    public static final Duration DEFAULT_KEY_RETENTION = Duration.ofHours(24);

    /** The most scalar fields in a schema, wherever they are nested. */
    public static final int MAX_LEAVES = 2_000;
    /** The most levels of struct, array and map around a field. */
    public static final int MAX_NESTING = 16;

    public static final int MAX_PARTITION_COLUMNS = 32;
    public static final int MAX_INDEX_COLUMNS = 32;
    public static final int MAX_KEY_COLUMNS = 8;
    public static final int MAX_NAME_LENGTH = 255;

    public TableDefinition {
        SchemaRules.check(schema, partitionBy);
        SchemaRules.checkSettings(checkpointInterval, retention, keyRetention);
        schema = StoredNames.apart(schema);
        partitionBy = List.copyOf(partitionBy);
        properties = TableProperties.checked(properties);
        var unused = UpkeepSettings.of(properties, schema, partitionBy);
        if (fieldIds != null && fieldIds.equals(Numbering.of(schema))) {
            fieldIds = null;
        } else if (fieldIds != null) {
            fieldIds.requireFit(schema);
        }
        List<Leaf> leaves = indexColumns.isEmpty() && keyColumns.isEmpty() ? List.of() : leavesOf(schema, fieldIds);
        indexColumns = namesOf(IndexedColumns.byBounds(indexColumns, leaves));
        keyColumns = namesOf(IndexedColumns.byValues(keyColumns, leaves, partitionBy));
    }

    /** A new table's definition, without properties. */
    public TableDefinition(
            List<Field> schema,
            List<String> partitionBy,
            int checkpointInterval,
            Duration retention,
            Duration keyRetention,
            @Nullable String root) {
        this(
                schema,
                partitionBy,
                checkpointInterval,
                retention,
                keyRetention,
                root,
                Map.of(),
                null,
                List.of(),
                List.of());
    }

    /** A definition with default settings. */
    public static TableDefinition of(List<Field> schema, List<String> partitionBy) {
        return fromJson(schema, partitionBy, null, null, null, null, null, null, null, null);
    }

    @JsonCreator
    static TableDefinition fromJson(
            @JsonProperty("schema") @Nullable List<Field> schema,
            @JsonProperty("partitionBy") @Nullable List<String> partitionBy,
            @JsonProperty("checkpointInterval") @Nullable Integer checkpointInterval,
            @JsonProperty("retention") @Nullable Duration retention,
            @JsonProperty("keyRetention") @Nullable Duration keyRetention,
            @JsonProperty("root") @Nullable String root,
            @JsonProperty("properties") @Nullable Map<String, String> properties,
            @JsonProperty("fieldIds") @Nullable FieldIds fieldIds,
            @JsonProperty("indexColumns") @Nullable List<String> indexColumns,
            @JsonProperty("keyColumns") @Nullable List<String> keyColumns) {
        if (schema == null) {
            throw LedgerlineException.badRequest(
                    "A table needs a \"schema\": a list such as [{\"name\":\"id\",\"type\":\"long\"}].");
        }
        return new TableDefinition(
                schema,
                Objects.requireNonNullElse(partitionBy, List.of()),
                Objects.requireNonNullElse(checkpointInterval, DEFAULT_CHECKPOINT_INTERVAL),
                Objects.requireNonNullElse(retention, DEFAULT_RETENTION),
                Objects.requireNonNullElse(keyRetention, DEFAULT_KEY_RETENTION),
                root,
                Objects.requireNonNullElse(properties, Map.of()),
                fieldIds,
                Objects.requireNonNullElse(indexColumns, List.of()),
                Objects.requireNonNullElse(keyColumns, List.of()));
    }

    /** The columns with their ids and all that lies inside them. Computed on each call. */
    public List<FieldNode> nodes() {
        return numbers().nodesOf(schema);
    }

    /** Its {@link #fieldIds}, or those that its schema implies. */
    public FieldIds numbers() {
        return fieldIds != null ? fieldIds : Numbering.of(schema);
    }

    /** Every leaf, partition columns included, depth first. Computed on each call. */
    public List<Leaf> leaves() {
        return leavesOf(schema, fieldIds);
    }

    /** The leaves of {@link #indexColumns}, in its order. Computed on each call. */
    public List<Leaf> indexLeaves() {
        return indexColumns.isEmpty() ? List.of() : IndexedColumns.byBounds(indexColumns, leaves());
    }

    /** The leaves of {@link #keyColumns}, in its order. Computed on each call. */
    public List<Leaf> keyLeaves() {
        return keyColumns.isEmpty() ? List.of() : IndexedColumns.byValues(keyColumns, leaves(), partitionBy);
    }

    /** Computed on each call. */
    public UpkeepSettings upkeep() {
        return UpkeepSettings.of(properties, schema, partitionBy);
    }

    public boolean hasAutomaticUpkeep() {
        return UpkeepSettings.AUTOMATIC.equals(properties.get(UpkeepSettings.UPKEEP));
    }

    /** Whether packing waits for the writers that are under way, who for that hold the table before they plan. */
    public boolean packsInTurns() {
        return hasAutomaticUpkeep() || writesDeletionVectors();
    }

    /** Whether writers may mark rows as deleted instead of rewriting their files. */
    public boolean writesDeletionVectors() {
        return Boolean.parseBoolean(properties.get(TableProperties.DELETION_VECTORS));
    }

    /** Whether they ever could. */
    public boolean mayHaveDeletionVectors() {
        return properties.containsKey(TableProperties.DELETION_VECTORS);
    }

    List<Leaf> leavesNamed(List<String> names) {
        List<Leaf> leaves = leaves();
        return names.stream()
                .map(name -> IndexedColumns.find("A setting", name, leaves))
                .toList();
    }

    public ColumnHistory history() {
        return Objects.requireNonNullElse(fieldIds == null ? null : fieldIds.history(), ColumnHistory.NONE);
    }

    /** Two schemas of one table that have the same differ at most by columns that were added at the end. */
    public int revision() {
        return history().revision();
    }

    /** The number of {@link #leaves}, and of those that have been dropped. */
    public int keyCount() {
        return fieldIds == null ? countLeaves(schema) : fieldIds.keyCount();
    }

    /** Tells the schemas of one table apart: each has a greater one than that before it. */
    public int schemaId() {
        return keyCount() + revision();
    }

    /**
     * A field that a writer would silently get wrong if it took names in actions or files at face value, since another
     * has had its name, or it is nested and stored under another. Computed on each call.
     */
    public Optional<String> misleadingName() {
        return revision() == 0 ? Optional.empty() : StoredNames.misleading(this).findFirst();
    }

    /** Whether it had physical names from elsewhere, so that its files may hold dropped columns under any name. */
    public boolean cameWithMapping() {
        return revision() > 0
                ? history().cameWithMapping()
                : Fields.all(schema).stream().anyMatch(Field::hasMapping);
    }

    /** The top-level column with this name, in any letter case. */
    public Optional<Field> column(String name) {
        return schema.stream()
                .filter(field -> field.name().equalsIgnoreCase(name))
                .findFirst();
    }

    /** The columns of {@link #partitionBy}, in its order. */
    public List<Field> partitionColumns() {
        return partitionBy.stream().map(name -> column(name).orElseThrow()).toList();
    }

    /** This definition with {@code added} after its columns. */
    public TableDefinition withColumns(List<Field> added) {
        List<Field> columns = new ArrayList<>(schema);
        columns.addAll(added);
        return withSchema(columns);
    }

    /**
     * This definition with a schema that has more fields, at any depth and in any place. The others are found by name,
     * and keep their ids and the keys of their statistics.
     */
    public TableDefinition withSchema(List<Field> wider) {
        SchemaRules.check(wider, partitionBy);
        FieldIds grown = Numbering.grown(numbers(), schema, StoredNames.apart(wider));
        return new TableDefinition(
                wider,
                partitionBy,
                checkpointInterval,
                retention,
                keyRetention,
                root,
                properties,
                grown,
                indexColumns,
                keyColumns);
    }

    /** What the table with this id becomes by gaining columns, each of which gets storage of its own. */
    public TableDefinition gaining(List<Field> added, String tableId) {
        return withColumns(new StoredNames(this, tableId).fresh(added, schema, ColumnHistory.TOP, history()))
                .requireSeparateStorage();
    }

    /** Likewise, by changes of its columns. The index, key and clustering columns follow them. */
    public TableDefinition changing(ColumnChanges changes, String tableId) {
        return new SchemaEdit(this, changes, tableId).result();
    }

    /** Refuses two columns that data files could not tell apart. A stored definition must open even so. */
    public TableDefinition requireSeparateStorage() {
        StoredNames.requireDistinct(schema);
        return this;
    }

    /** The names of the columns that {@code earlier} lacks. */
    public List<String> columnsNotIn(TableDefinition earlier) {
        Set<Integer> known = Set.copyOf(earlier.numbers().ids());
        return nodes().stream()
                .filter(column -> !known.contains(column.id()))
                .map(column -> column.field().name())
                .toList();
    }

    public TableDefinition withCheckpointInterval(int interval) {
        return new TableDefinition(
                schema,
                partitionBy,
                interval,
                retention,
                keyRetention,
                root,
                properties,
                fieldIds,
                indexColumns,
                keyColumns);
    }

    public TableDefinition withRetention(Duration period) {
        return new TableDefinition(
                schema,
                partitionBy,
                checkpointInterval,
                period,
                keyRetention,
                root,
                properties,
                fieldIds,
                indexColumns,
                keyColumns);
    }

    public TableDefinition withKeyRetention(Duration period) {
        return new TableDefinition(
                schema,
                partitionBy,
                checkpointInterval,
                retention,
                period,
                root,
                properties,
                fieldIds,
                indexColumns,
                keyColumns);
    }

    public TableDefinition withRoot(@Nullable String folder) {
        return new TableDefinition(
                schema,
                partitionBy,
                checkpointInterval,
                retention,
                keyRetention,
                folder,
                properties,
                fieldIds,
                indexColumns,
                keyColumns);
    }

    /** This definition with these properties set, and without those whose value is null. */
    public TableDefinition withProperties(Map<String, ? extends @Nullable String> changes) {
        return new TableDefinition(
                schema,
                partitionBy,
                checkpointInterval,
                retention,
                keyRetention,
                root,
                TableProperties.changed(properties, changes),
                fieldIds,
                indexColumns,
                keyColumns);
    }

    public TableDefinition withIndexColumns(List<String> names) {
        return new TableDefinition(
                schema,
                partitionBy,
                checkpointInterval,
                retention,
                keyRetention,
                root,
                properties,
                fieldIds,
                names,
                keyColumns);
    }

    public TableDefinition withKeyColumns(List<String> names) {
        return new TableDefinition(
                schema,
                partitionBy,
                checkpointInterval,
                retention,
                keyRetention,
                root,
                properties,
                fieldIds,
                indexColumns,
                names);
    }

    private static List<String> namesOf(List<Leaf> leaves) {
        return leaves.stream().map(Leaf::name).toList();
    }

    private static int countLeaves(List<Field> fields) {
        int count = 0;
        for (Field field : fields) {
            count += field.type() instanceof DataType.Struct struct ? countLeaves(struct.fields()) : 1;
        }
        return count;
    }

    private static List<Leaf> leavesOf(List<Field> schema, @Nullable FieldIds fieldIds) {
        List<Leaf> leaves = new ArrayList<>();
        collectLeaves(schema, fieldIds, new ArrayList<>(), leaves);
        return List.copyOf(leaves);
    }

    private static void collectLeaves(
            List<Field> fields, @Nullable FieldIds fieldIds, List<String> path, List<Leaf> leaves) {
        for (Field field : fields) {
            path.add(field.name());
            if (field.type() instanceof DataType.Struct struct) {
                collectLeaves(struct.fields(), fieldIds, path, leaves);
            } else {
                int key = fieldIds == null
                        ? leaves.size()
                        : fieldIds.statisticsKeys().get(leaves.size());
                leaves.add(new Leaf(key, path, field.type()));
            }
            path.remove(path.size() - 1);
        }
    }
}
