package dev.ledgerline.server.iceberg.manifests;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.server.iceberg.IcebergSchema;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Describes one version as a table with one readable snapshot, whose id is the version.
 *
 * <p>An engine's maintenance deletes what lies under the table's location and is in no snapshot, and some engines ignore
 * {@code gc.enabled}. Two things stop that, each by itself: the location holds nothing but copies of this metadata, and the snapshot has a parent whose
 * manifest list does not exist. That parent also stops whatever would read the table's changes from its snapshots.
 */
final class LoadReply {
    /** The parent's id, which no version has. */
    static final long HISTORY_ID = 999_999_999_999_999L;

    /** No engine has a file system for it, so a writer fails before it stores anything. */
    private static final String NOWHERE = "ledgerline-manifests-are-read-only:/";

    private LoadReply() {}

    static byte[] of(String metadataLocation, String metadata) {
        ObjectNode reply = JsonNodeFactory.instance.objectNode().put("metadata-location", metadataLocation);
        reply.putRawValue("metadata", new RawValue(metadata)).putObject("config");
        return reply.toString().getBytes(UTF_8);
    }

    static String metadata(TableInfo table, Shelf shelf, String listLocation, List<Manifest> manifests) {
        IcebergSchema schema = new IcebergSchema(table.definition());
        long timeMillis = table.time().toEpochMilli();
        ObjectNode metadata = JsonNodeFactory.instance
                .objectNode()
                .put("format-version", 2)
                .put("table-uuid", IcebergSchema.uuidOf(table))
                .put("location", shelf.shownLocation())
                .put("last-sequence-number", table.version() + Manifest.SEQUENCE_NUMBER)
                .put("last-updated-ms", timeMillis)
                .put("last-column-id", schema.lastColumnId())
                .put("current-schema-id", schema.id())
                .put("default-spec-id", ManifestLayout.SPEC_ID)
                .put("last-partition-id", schema.lastPartitionId())
                .put("default-sort-order-id", 0)
                .put("current-snapshot-id", table.version());
        metadata.putArray("schemas").add(schema.schema(schema.id()));
        ArrayNode specs = metadata.putArray("partition-specs").add(schema.partitionSpec(ManifestLayout.SPEC_ID));
        if (!table.partitionBy().isEmpty()) {
            // Spark does not check a filter that every spec's partitions decide, and Iceberg takes a null for unequal.
            specs.addObject().put("spec-id", ManifestLayout.SPEC_ID + 1).putArray("fields");
        }
        metadata.putArray("sort-orders").addObject().put("order-id", 0).putArray("fields");
        metadata.putObject("properties")
                .put("schema.name-mapping.default", schema.nameMapping().toString())
                .put("gc.enabled", "false")
                // Spark would otherwise answer min and max with bounds, which may be loose.
                .put("write.metadata.metrics.default", "counts")
                .put("write.data.path", NOWHERE + "data")
                .put("write.metadata.path", NOWHERE + "metadata");
        String comment = table.properties().get(Comments.KEY);
        if (comment != null) {
            metadata.withObjectProperty("properties").put("comment", comment);
        }
        metadata.putObject("refs").putObject("main").put("type", "branch").put("snapshot-id", table.version());
        ArrayNode snapshots = metadata.putArray("snapshots");
        String noHistory = shelf.absent("ledgerline-shows-no-history-and-allows-no-maintenance.avro");
        snapshot(snapshots, HISTORY_ID, 0, 0, noHistory)
                .put("schema-id", schema.id())
                .putObject("summary")
                .put("operation", "append");
        snapshot(snapshots, table.version(), table.version() + Manifest.SEQUENCE_NUMBER, timeMillis, listLocation)
                .put("parent-snapshot-id", HISTORY_ID)
                .put("schema-id", schema.id())
                .set("summary", summaryOf(manifests));
        metadata.putArray("snapshot-log")
                .addObject()
                .put("snapshot-id", table.version())
                .put("timestamp-ms", timeMillis);
        metadata.putArray("metadata-log");
        return metadata.toString();
    }

    private static ObjectNode snapshot(ArrayNode all, long id, long sequenceNumber, long timeMillis, String list) {
        return all.addObject()
                .put("snapshot-id", id)
                .put("sequence-number", sequenceNumber)
                .put("timestamp-ms", timeMillis)
                .put("manifest-list", list);
    }

    /** Some engines answer a count from it. */
    private static ObjectNode summaryOf(List<Manifest> manifests) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("operation", "overwrite")
                .put("total-records", total(manifests, each -> each.hasDeletes() ? 0 : each.rows()))
                .put("total-files-size", total(manifests, Manifest::fileBytes))
                .put("total-data-files", total(manifests, each -> each.hasDeletes() ? 0 : each.files()))
                .put("total-delete-files", total(manifests, each -> each.hasDeletes() ? each.files() : 0))
                .put("total-position-deletes", total(manifests, each -> each.hasDeletes() ? each.rows() : 0))
                .put("total-equality-deletes", "0");
    }

    private static String total(List<Manifest> manifests, ToLongFunction<Manifest> part) {
        return Long.toString(manifests.stream().mapToLong(part).sum());
    }
}
