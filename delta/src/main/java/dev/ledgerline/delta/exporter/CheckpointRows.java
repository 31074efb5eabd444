package dev.ledgerline.delta.exporter;

import dev.ledgerline.api.DeletionVector;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.ActionWriter;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.action.ValueCodec;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.StoredVectors;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.Vector;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** Turns rows of a run into the adds of a checkpoint. Not thread-safe. */
final class CheckpointRows {
    static final MessageType SCHEMA = MessageTypeParser.parseMessageType("""
            message checkpoint {
              optional group add {
                optional binary path (STRING);
                optional group partitionValues (MAP) {
                  repeated group key_value { required binary key (STRING); optional binary value (STRING); }
                }
                optional int64 size;
                optional int64 modificationTime;
                optional boolean dataChange;
                optional binary stats (STRING);
                optional group deletionVector {
                  optional binary storageType (STRING);
                  optional binary pathOrInlineDv (STRING);
                  optional int32 offset;
                  optional int32 sizeInBytes;
                  optional int64 cardinality;
                }
              }
              optional group remove {
                optional binary path (STRING);
                optional int64 deletionTimestamp;
                optional boolean dataChange;
              }
              optional group protocol {
                optional int32 minReaderVersion;
                optional int32 minWriterVersion;
                optional group readerFeatures (LIST) { repeated group list { optional binary element (STRING); } }
                optional group writerFeatures (LIST) { repeated group list { optional binary element (STRING); } }
              }
              optional group metaData {
                optional binary id (STRING);
                optional binary description (STRING);
                optional group format {
                  optional binary provider (STRING);
                  optional group options (MAP) {
                    repeated group key_value { required binary key (STRING); optional binary value (STRING); }
                  }
                }
                optional binary schemaString (STRING);
                optional group partitionColumns (LIST) { repeated group list { optional binary element (STRING); } }
                optional group configuration (MAP) {
                  repeated group key_value { required binary key (STRING); optional binary value (STRING); }
                }
                optional int64 createdTime;
              }
            }""");

    /** A member whose value is -0.0. Inside a string, the quote would be escaped. */
    private static final Pattern NEGATIVE_ZERO = Pattern.compile("(?<!\\\\)((?:\\\\\\\\)*+\":)-0\\.0(?=[,}])");

    /** Every reader rounds this to -0.0. Kernel reads a bound as a decimal first, whose zero has no sign. */
    private static final String JUST_BELOW_ZERO = "$1-1e-400";

    private final DeltaStatistics statistics;
    private final List<Field> partitionColumns;
    private final List<ValueCodec> partitionCodecs;
    private final ActionWriter writer;
    private final BiFunction<String, Boolean, String> uris;
    private final JsonBuffer stats = new JsonBuffer(1 << 12);

    /**
     * @param table with physical names
     * @param uris gives a file's URI from its path and whether it lies under the read-only root
     */
    CheckpointRows(TableDefinition table, BiFunction<String, Boolean, String> uris) {
        this.statistics = new DeltaStatistics(table);
        this.partitionColumns = table.partitionColumns();
        this.partitionCodecs = partitionColumns.stream()
                .map(column -> ValueCodec.of(column.type()))
                .toList();
        this.writer = new ActionWriter(table);
        this.uris = uris;
    }

    /** The row of a {@code protocol} or a {@code metaData}, from the action as a commit has it. */
    static Group of(Map<String, Object> action) {
        Group row = new SimpleGroup(SCHEMA);
        action.forEach((kind, fields) -> set(row, kind, fields));
        return row;
    }

    private static void set(Group parent, String name, Object value) {
        if (value instanceof List<?> elements) {
            Group list = parent.addGroup(name);
            elements.forEach(element -> set(list.addGroup("list"), "element", element));
        } else if (value instanceof Map<?, ?> members) {
            Group group = parent.addGroup(name);
            if (group.getType().containsField("key_value")) {
                members.forEach((key, text) ->
                        group.addGroup("key_value").append("key", (String) key).append("value", (String) text));
            } else {
                members.forEach((key, member) -> set(group, (String) key, member));
            }
        } else if (value instanceof Integer number) {
            parent.add(name, number);
        } else if (value instanceof Long number) {
            parent.add(name, number);
        } else {
            parent.add(name, (String) value);
        }
    }

    /** Changes the batch's statistics. */
    void write(RowBatch files, IntPredicate isLoose, Consumer<Group> part) {
        statistics.loosen(files, isLoose);
        for (int row = 0; row < files.rows(); row++) {
            Group action = new SimpleGroup(SCHEMA);
            boolean external = (files.flags().get(row) & RowBatch.EXTERNAL) != 0;
            Group add = action.addGroup("add")
                    .append("path", uris.apply(files.paths().text(row), external));
            addPartitionValues(files, row, add.addGroup("partitionValues"));
            add.append("size", files.sizes().get(row))
                    .append("modificationTime", files.modificationTimes().get(row))
                    .append("dataChange", false);
            stats.clear();
            if (writer.stats(files, row, stats)) {
                stats.truncate(stats.size() - 1);
                stats.raw(",\"tightBounds\":false}");
                add.append("stats", NEGATIVE_ZERO.matcher(stats.toString()).replaceAll(JUST_BELOW_ZERO));
            }
            DeletionVector vector = StoredVectors.in(files, row);
            if (vector != null) {
                add.addGroup("deletionVector")
                        .append("storageType", vector.storageType())
                        .append("pathOrInlineDv", vector.pathOrInlineDv())
                        .append("sizeInBytes", vector.sizeInBytes())
                        .append("cardinality", vector.cardinality());
            }
            part.accept(action);
        }
    }

    /** Spelled from the typed values: Spark would read a timestamp without an offset in its own time zone. */
    private void addPartitionValues(RowBatch files, int row, Group map) {
        for (int i = 0; i < partitionColumns.size(); i++) {
            Field column = partitionColumns.get(i);
            ValueCodec codec = partitionCodecs.get(i);
            Vector values = files.vector(StreamId.partition(i, codec.kind()));
            Group entry = map.addGroup("key_value").append("key", column.name());
            if (values.isPresent(row)) {
                String text = codec.kind() == Kind.BYTES
                        ? values.text(row)
                        : codec.text(values, row).replace("\"", "");
                if (SkippedDays.include(column.type(), values, row)) {
                    text = "+" + text;
                }
                entry.append(
                        "value", column.type() == DataType.Primitive.TIMESTAMP_NTZ ? text.replace('T', ' ') : text);
            }
        }
    }
}
