package dev.ledgerline.peers;

import dev.ledgerline.bench.model.ActionText;
import dev.ledgerline.bench.model.FileEntry;
import dev.ledgerline.bench.model.Shape;
import dev.ledgerline.bench.model.Shipments;
import io.delta.kernel.data.Row;
import io.delta.kernel.internal.actions.AddFile;
import io.delta.kernel.internal.actions.RemoveFile;
import io.delta.kernel.internal.data.GenericRow;
import io.delta.kernel.internal.util.VectorUtils;
import io.delta.kernel.types.StructType;
import java.util.HashMap;
import java.util.Map;

/** Synthetic files as Delta Kernel's rows. Each thread needs its own. */
final class DeltaActions {
    private final Shipments table;
    private final StructType actionSchema;
    private final FileEntry entry;
    private final ActionText text;

    /** @param actionSchema that of a commit or of a checkpoint */
    DeltaActions(Shipments table, StructType actionSchema) {
        this.table = table;
        this.actionSchema = actionSchema;
        this.entry = new FileEntry(table);
        this.text = new ActionText(table);
    }

    Row add(long number) {
        Map<String, Object> fields = sharedFields(number);
        fields.put("modificationTime", entry.modificationMillis());
        fields.put("stats", text.statistics(number));
        return action("add", row(AddFile.FULL_SCHEMA, fields));
    }

    Row remove(long number) {
        Map<String, Object> fields = sharedFields(number);
        fields.put("deletionTimestamp", System.currentTimeMillis());
        fields.put("extendedFileMetadata", true);
        return action("remove", row(RemoveFile.FULL_SCHEMA, fields));
    }

    Row action(String kind, Row content) {
        return row(actionSchema, Map.of(kind, content));
    }

    private Map<String, Object> sharedFields(long number) {
        entry.moveTo(number);
        Map<String, Object> fields = new HashMap<>();
        fields.put("path", table.names().path(number));
        fields.put("size", entry.sizeBytes());
        fields.put("dataChange", true);
        fields.put(
                "partitionValues",
                VectorUtils.stringStringMapValue(Map.of("event_date", Shape.EVENT_DATE.text(entry.day()))));
        return fields;
    }

    private static Row row(StructType schema, Map<String, Object> fields) {
        Map<Integer, Object> byOrdinal = new HashMap<>();
        fields.forEach((name, value) -> byOrdinal.put(schema.indexOf(name), value));
        return new GenericRow(schema, byOrdinal);
    }
}
