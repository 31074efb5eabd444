package dev.ledgerline.core.action;

import com.fasterxml.jackson.core.io.SerializedString;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.run.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A table's columns, prepared once for reading and writing its actions. Immutable. */
public final class ActionSchema {
    private static final int PREPARED_PART_OF_HEAP = 40;

    /** A column with its streams and its places in the maps. Its name is held up to four times. */
    private static final int COLUMN_BYTES = 300;

    /** By identity: every commit asks, and comparing two definitions costs as much as parsing an action. */
    private static final Cache<TableDefinition, ActionSchema> PREPARED = Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(Runtime.getRuntime().maxMemory() / PREPARED_PART_OF_HEAP)
            .weigher((TableDefinition table, ActionSchema schema) -> schema.retainedBytes)
            .executor(Runnable::run)
            .build();

    static final int NUM_RECORDS_SLOT = 0;

    /** A stream's position here is its slot. */
    final List<StreamId> streams = new ArrayList<>();

    final Group columns;
    final Group partitions;
    final @Nullable String root;
    final Dialect dialect;
    /** The dotted paths of the leaves whose null counts are left out. */
    final Set<String> doubtfulNullCounts;

    private final @Nullable String misleadingName;
    private final List<Integer> mayBeNarrow;
    private final ActionSchema unstated;
    private final int schemaId;
    private int retainedBytes;

    private ActionSchema(TableDefinition table, Dialect dialect) {
        this(table, dialect, List.of());
    }

    /** @param mayBeNarrow the ids of the fields whose earlier types the writer may have used */
    private ActionSchema(TableDefinition table, Dialect dialect, List<Integer> mayBeNarrow) {
        this.mayBeNarrow = mayBeNarrow;
        this.misleadingName = table.misleadingName().orElse(null);
        this.dialect = dialect;
        this.schemaId = table.schemaId();
        this.root = table.root();
        doubtfulNullCounts = dialect.isFromDelta() ? DeltaNullCounts.doubtful(table) : Set.of();
        streams.add(StreamId.NUM_RECORDS);
        columns = group(table.nodes(), "");
        List<Column> partitionColumns = new ArrayList<>();
        for (Field field : table.partitionColumns()) {
            ValueCodec codec = ValueCodec.of(field.type());
            partitionColumns.add(new Column(this, field, "", partitionColumns.size(), codec, null, streams.size()));
            streams.add(StreamId.partition(partitionColumns.size() - 1, codec.kind()));
        }
        partitions = new Group(partitionColumns);
        List<Integer> widened = table.history().widenedIds();
        boolean isUnstated = mayBeNarrow.equals(widened);
        unstated = isUnstated ? this : new ActionSchema(table, dialect, widened);
        retainedBytes *= isUnstated ? 1 : 2;
    }

    /** For a writer that does not say which of the table's schemas it used. */
    public ActionSchema forUnstatedVersion() {
        return unstated;
    }

    /** Refuses the adds of such a writer if a name could then stand for the wrong column. */
    public void requirePlainNames() {
        if (misleadingName != null) {
            throw LedgerlineException.badRequest(
                    ("Since this table's columns were changed, '%s' may mean another column, or lie under another name in data files."
                                    + " Nothing was written. Write files with the physical names in the table's schema, and state that schema's version as schemaVersion (--schema-version).")
                            .formatted(misleadingName));
        }
    }

    public static ActionSchema of(TableDefinition table) {
        return PREPARED.get(table, definition -> new ActionSchema(definition, Dialect.COMMIT));
    }

    /** For actions that are only compared with an earlier commit's: see {@link Dialect#REPEAT}. */
    public static ActionSchema ofRepeat(TableDefinition table) {
        return new ActionSchema(table, Dialect.REPEAT);
    }

    /** See {@link Dialect#REPEAT_WITHOUT_CHECKSUMS}. */
    public static ActionSchema ofRepeatWithoutChecksums(TableDefinition table) {
        return new ActionSchema(table, Dialect.REPEAT_WITHOUT_CHECKSUMS);
    }

    /** See {@link Dialect#REPEAT_WITHOUT_KEYS}. */
    public static ActionSchema ofRepeatWithoutKeys(TableDefinition table) {
        return new ActionSchema(table, Dialect.REPEAT_WITHOUT_KEYS);
    }

    /** For the adds of a Delta Lake log: see {@link Dialect#DELTA_LOG}. */
    public static ActionSchema ofDeltaLog(TableDefinition table) {
        return new ActionSchema(table, Dialect.DELTA_LOG);
    }

    /** For the adds of a plan whose statistics once came from a Delta Lake log. */
    public static ActionSchema ofImportedFiles(TableDefinition table) {
        return new ActionSchema(table, Dialect.IMPORTED);
    }

    public int schemaId() {
        return schemaId;
    }

    /** Every stream that this table's rows can have. Do not change the list. */
    public List<StreamId> streams() {
        return streams;
    }

    private Group group(List<FieldNode> nodes, String prefix) {
        List<Column> members = new ArrayList<>();
        for (FieldNode node : nodes) {
            Field field = node.field();
            retainedBytes += COLUMN_BYTES + prefix.length() + 4 * field.name().length();
            if (field.type() instanceof DataType.Struct) {
                Group nested = group(node.children(), prefix + field.name() + ".");
                members.add(new Column(this, field, prefix, members.size(), null, nested, -1));
                continue;
            }
            ValueCodec codec = field.type().isScalar() ? ValueCodec.of(field.type()) : null;
            if (field.type() == DataType.Primitive.DOUBLE && mayBeNarrow.contains(node.id())) {
                codec = new FloatingCodec(false, true);
            }
            members.add(new Column(this, field, prefix, members.size(), codec, null, streams.size()));
            streams.add(StreamId.nullCount(node.statisticsKey()));
            if (codec != null) {
                streams.add(StreamId.min(node.statisticsKey(), codec.kind()));
                streams.add(StreamId.max(node.statisticsKey(), codec.kind()));
            }
        }
        return new Group(members);
    }

    /** Who wrote the actions, which decides how their statistics are named and how far they are trusted. */
    enum Dialect {
        COMMIT,
        /** A commit whose key is known. An earlier release may have accepted spellings that are refused now. */
        REPEAT,
        /** A repeat whose first copy was read when {@code crc32c} was an unknown field, and skipped. */
        REPEAT_WITHOUT_CHECKSUMS,
        /** Likewise when {@code keys} was unknown too. */
        REPEAT_WITHOUT_KEYS,
        /**
         * Columns go by their physical names. Nobody can correct a statistic any more, so one that is malformed, or
         * that some writers get wrong, is left out.
         */
        DELTA_LOG,
        /** Columns go by their names, and statistics are trusted as in {@link #DELTA_LOG}. */
        IMPORTED;

        boolean isRepeat() {
            return this == REPEAT || this == REPEAT_WITHOUT_CHECKSUMS || this == REPEAT_WITHOUT_KEYS;
        }

        boolean knows(ActionField field) {
            return switch (this) {
                case REPEAT_WITHOUT_KEYS -> field != ActionField.KEYS && field != ActionField.CHECKSUM;
                case REPEAT_WITHOUT_CHECKSUMS -> field != ActionField.CHECKSUM;
                default -> true;
            };
        }

        boolean isFromDelta() {
            return this == DELTA_LOG || this == IMPORTED;
        }
    }

    /** The three objects in {@code stats}, in the order of a leaf's slots. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum Section {
        NULL_COUNT("nullCount"),
        MIN("minValues"),
        MAX("maxValues");

        final String jsonName;
        final byte[] key;

        Section(String jsonName) {
            this.jsonName = jsonName;
            this.key = JsonBuffer.literal("\"" + jsonName + "\":");
        }

        int slot(Column leaf) {
            return leaf.slot + (this == NULL_COUNT ? 0 : this == MIN ? 1 : 2);
        }
    }

    /** A struct, a leaf or a partition column. */
    static final class Column {
        final Field field;
        final String path;
        final int position;
        /** Its name in the actions that are read. */
        final SerializedString name;
        /** Its field's name in quotes, and a colon. */
        final byte[] key;
        /** Null unless it is a scalar. */
        final @Nullable ValueCodec codec;
        /** Null unless it is a struct. */
        final @Nullable Group members;

        final int slot;

        private Column(
                ActionSchema schema,
                Field field,
                String prefix,
                int position,
                @Nullable ValueCodec codec,
                @Nullable Group members,
                int slot) {
            this.field = field;
            this.path = prefix + field.name();
            this.position = position;
            this.name = new SerializedString(schema.dialect == Dialect.DELTA_LOG ? field.physicalName() : field.name());
            this.key = JsonBuffer.literal(new JsonBuffer(32).string(field.name()) + ":");
            this.codec = codec;
            this.members = members;
            this.slot = slot;
        }
    }

    /** Sibling columns, which can be found by name in any letter case. */
    static final class Group {
        final Column[] columns;
        private final Map<String, Column> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        private final Map<String, Column> byExactName;

        private Group(List<Column> members) {
            columns = members.toArray(Column[]::new);
            members.forEach(column -> byName.put(column.name.getValue(), column));
            byExactName = Map.copyOf(byName);
        }

        @Nullable
        Column find(String name) {
            Column column = byExactName.get(name);
            return column != null ? column : byName.get(name);
        }
    }
}
