package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.server.http.Listing;
import dev.ledgerline.server.routes.JsonList;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Describes a table as Iceberg metadata in which each version is a snapshot with that number. */
final class TableMetadata {
    /** Listed for every query. The longer list is fetched only when a client asks for a snapshot beyond these. */
    static final int RECENT_SNAPSHOTS = 100;

    static final int ALL_SNAPSHOTS = 1_000;

    static final String FOLDER = Placement.METADATA + "/" + Storage.ICEBERG_FOLDER;

    /** A field's nodes in the schema and in the name mapping. */
    private static final int BYTES_PER_FIELD = 1024;

    private final Table table;
    private final TableInfo info;
    private final IcebergSchema schema;
    private final ColumnCounts columns;
    private final int specId;

    private TableMetadata(Table table, TableInfo info, ColumnCounts columns, boolean forPyIceberg) {
        this.columns = columns;
        this.specId = specId(info, forPyIceberg);
        this.table = table;
        this.info = info;
        this.schema = new IcebergSchema(info.definition());
        if (forPyIceberg) {
            schema.setPartitionDefaults(PyIcebergPartitions::defaultOf);
        }
    }

    /**
     * The reply to "load table", with at most {@code snapshots} versions up to that of {@code info}. Each may have a
     * schema of its own, so the schemas come last and are written one at a time.
     */
    static Listing.Source load(Table table, TableInfo info, int snapshots, boolean forPyIceberg, Cache cache) {
        TableMetadata metadata = new TableMetadata(table, info, ColumnCounts.upTo(table, info, cache), forPyIceberg);
        ObjectNode reply = JsonNodeFactory.instance.objectNode();
        reply.put("metadata-location", locationOf(info));
        reply.putObject("config").put("scan-planning-mode", "server");
        reply.set("metadata", metadata.withoutSchemas(snapshots));
        String whole = reply.toString();
        String opening = whole.substring(0, whole.length() - "}}".length()) + ",\"schemas\":[";
        long heldBytes = (long) BYTES_PER_FIELD * info.definition().leaves().size() + opening.length();
        return new JsonList(opening, metadata.schemas().iterator(), "]}}", cache, heldBytes);
    }

    /**
     * Creates the file behind "metadata-location" unless the table's folder has it. Spark's executors open it to find
     * the schema of {@link EmptyDeletes}, and then take the partition specs from it too. Neither ever changes, so one
     * file serves all versions.
     */
    static void provideFile(Table table, TableInfo info, Store folder) {
        String name = FOLDER + fileOf(info);
        if (folder.size(name) < 0) {
            TableMetadata newest = new TableMetadata(table, info, ColumnCounts.unaltered(info, info.version()), false);
            ObjectNode metadata = newest.withoutSchemas(1);
            newest.schemas().forEach(metadata.putArray("schemas")::add);
            folder.create(name, ByteBuffer.wrap(Json.toBytes(metadata)));
        }
    }

    /**
     * A client ignores a refresh that brings the same location, so each version spells the one file in its own way.
     * Iceberg's S3 client drops all from the "#" on, and Hadoop drops the step before the "..".
     */
    private static String locationOf(TableInfo info) {
        return info.location() + "/" + FOLDER + fileOf(info) + "#" + info.version() + "/../" + fileOf(info);
    }

    private static String fileOf(TableInfo info) {
        return uuidOf(info) + "-" + specId(info, false) + ".metadata.json";
    }

    private static String uuidOf(TableInfo info) {
        return UUID.nameUUIDFromBytes(info.id().getBytes(StandardCharsets.UTF_8))
                .toString();
    }

    /**
     * A request for a plan names no table id. But a Java client refuses a file whose spec it lacks, so this id keeps one that
     * loaded a table from reading the next of that name. PyIceberg would read on without the partition values.
     */
    static int specId(TableInfo info, boolean forPyIceberg) {
        return forPyIceberg ? 0 : uuidOf(info).hashCode() & (Integer.MAX_VALUE >> 1);
    }

    static int unpartitionedSpecId(TableInfo info) {
        return specId(info, false) + (info.partitionBy().isEmpty() ? 0 : 1);
    }

    private ObjectNode withoutSchemas(int mostSnapshots) {
        ObjectNode metadata = JsonNodeFactory.instance
                .objectNode()
                .put("format-version", 2)
                .put("table-uuid", uuidOf(info))
                .put("location", info.location())
                .put("last-sequence-number", info.version())
                .put("last-updated-ms", info.time().toEpochMilli())
                .put("last-column-id", schema.lastColumnId())
                .put("current-schema-id", schema.id())
                .put("default-spec-id", specId)
                .put("last-partition-id", schema.lastPartitionId())
                .put("default-sort-order-id", 0)
                .put("current-snapshot-id", info.version());
        ArrayNode specs = metadata.putArray("partition-specs").add(schema.partitionSpec(specId));
        if (!info.partitionBy().isEmpty()) {
            // Spark does not check a filter that every spec's partitions decide. No file has this spec, but with it
            // Spark checks them all, so a plan that keeps too many files cannot give too many rows.
            specs.addObject().put("spec-id", specId + 1).putArray("fields");
        }
        metadata.putArray("sort-orders").addObject().put("order-id", 0).putArray("fields");
        metadata.putObject("properties")
                .put("schema.name-mapping.default", schema.nameMapping().toString())
                // A client would otherwise write its data files before it met any refusal.
                .put("write.format.default", "none, since Ledgerline's Iceberg catalog is read-only")
                // To Iceberg's cleanup every data file would be an orphan.
                .put("gc.enabled", "false");
        metadata.putObject("refs").putObject("main").put("type", "branch").put("snapshot-id", info.version());
        List<ObjectNode> snapshots = snapshots(table.readableHistory(info.version() + 1, mostSnapshots));
        metadata.putArray("snapshots").addAll(snapshots);
        ArrayNode log = metadata.putArray("snapshot-log");
        snapshots.forEach(snapshot -> log.add(snapshot.deepCopy().retain("snapshot-id", "timestamp-ms")));
        return metadata;
    }

    /** Each is made when it is taken. A client takes only snapshots from the longer list, so these cover that too. */
    private Stream<JsonNode> schemas() {
        return Stream.concat(
                Stream.of(EmptyDeletes.schema()),
                columns.allUpTo(info.version()).stream().map(schema::schema));
    }

    /** Oldest first. */
    private List<ObjectNode> snapshots(List<CommitInfo> newestFirst) {
        List<ObjectNode> snapshots = new ArrayList<>();
        newestFirst.forEach(commit -> snapshots.add(snapshot(commit, columns.at(commit.version()))));
        Collections.reverse(snapshots);
        return snapshots;
    }

    private ObjectNode snapshot(CommitInfo commit, int schemaId) {
        ObjectNode snapshot = JsonNodeFactory.instance
                .objectNode()
                .put("snapshot-id", commit.version())
                .put("sequence-number", commit.version())
                .put("timestamp-ms", commit.time().toEpochMilli())
                .put("manifest-list", info.location() + "/" + FOLDER + "read-only-catalog-without-manifests.avro")
                .put("schema-id", schemaId);
        if (commit.version() > 0) {
            snapshot.put("parent-snapshot-id", commit.version() - 1);
        }
        snapshot.putObject("summary")
                .put("operation", operationOf(commit))
                .put("added-data-files", Long.toString(commit.added()))
                .put("deleted-data-files", Long.toString(commit.removed()));
        return snapshot;
    }

    private static String operationOf(CommitInfo commit) {
        if (commit.removed() == 0) {
            return "append";
        }
        if (!commit.dataChange()) {
            return "replace";
        }
        return commit.added() == 0 ? "delete" : "overwrite";
    }
}
