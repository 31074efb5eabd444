package dev.ledgerline.delta.importer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.action.JsonBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;

/** Rewrites one worker's Delta actions as the lines of a commit, and passes them on in chunks. Not thread-safe. */
final class ActionFeed {
    private static final int CHUNK_BYTES = 2 << 20;

    private final List<Field> partitionColumns;
    private final String root;
    private final DataFiles dataFiles;
    private final PartitionTimes times;
    private final long oldestRemovalMillis;
    private final ObjIntConsumer<JsonBuffer> chunks;
    private final JsonBuffer lines = new JsonBuffer(1 << 16);
    private int count;

    /**
     * @param oldestRemovalMillis earlier removes have expired, and are left out
     * @param chunks takes whole lines and their count
     */
    ActionFeed(
            TableDefinition table,
            DataFiles dataFiles,
            PartitionTimes times,
            long oldestRemovalMillis,
            ObjIntConsumer<JsonBuffer> chunks) {
        this.partitionColumns = table.partitionColumns();
        this.root = Objects.requireNonNull(table.root());
        this.dataFiles = dataFiles;
        this.times = times;
        this.oldestRemovalMillis = oldestRemovalMillis;
        this.chunks = chunks;
    }

    void accept(FileAction action) {
        if (action.isAdd()) {
            add(action);
        } else if (action.name() != null
                && action.fields().path("deletionTimestamp").asLong(0) >= oldestRemovalMillis) {
            remove(action.path());
        }
    }

    /** Feeds an add of the file as a remove describes it. */
    void describeRemoved(FileAction action) {
        if (!action.isAdd() && action.name() != null) {
            lines.raw("{\"add\":{\"path\":").string(action.path()).raw(",\"size\":0");
            partitionValues(action.fields().path("partitionValues"));
            endLine();
        }
    }

    void remove(String path) {
        lines.raw("{\"remove\":{\"path\":").string(path);
        endLine();
    }

    void flush() {
        chunks.accept(lines, count);
        lines.clear();
        count = 0;
    }

    private void add(FileAction add) {
        String name = add.name();
        if (name == null) {
            throw LedgerlineException.badRequest(
                    "The Delta table lists '" + add.fields().path("path").asText()
                            + "', which is outside its folder, as in a shallow clone. Import a deep copy instead.");
        }
        dataFiles.checkColumnIds(name);
        lines.raw("{\"add\":{\"path\":").string(add.path()).raw(",\"size\":");
        if (add.deleted() == null) {
            dataFiles.keep(add.path());
            lines.number(add.fields().path("size").asLong(-1)).raw(",\"root\":").string(root);
        } else {
            lines.number(dataFiles.copyWithout(name, add.deleted(), add.path()));
        }
        lines.raw(",\"modificationTime\":")
                .number(Math.max(0, add.fields().path("modificationTime").asLong()));
        partitionValues(add.fields().path("partitionValues"));
        byte[] stats = ImportedStats.of(add, () -> dataFiles.rowsIn(add.path()));
        if (stats != null) {
            lines.raw(",\"stats\":").raw(stats);
        }
        endLine();
    }

    /** Delta's readers take an absent value for null, and some of its writers leave nulls out. */
    private void partitionValues(JsonNode values) {
        lines.raw(",\"partitionValues\":{");
        String separator = "";
        for (Field column : partitionColumns) {
            JsonNode value = find(values, column.physicalName());
            lines.raw(separator).string(column.physicalName()).raw(':');
            if (value.isMissingNode() || value.isNull()) {
                lines.raw("null");
            } else {
                lines.string(times.resolve(column, value.asText()));
            }
            separator = ",";
        }
        lines.raw('}');
    }

    private static JsonNode find(JsonNode values, String name) {
        for (var value : values.properties()) {
            if (value.getKey().equalsIgnoreCase(name)) {
                return value.getValue();
            }
        }
        return values.path(name);
    }

    private void endLine() {
        lines.raw("}}\n");
        count++;
        if (lines.size() >= CHUNK_BYTES) {
            flush();
        }
    }
}
