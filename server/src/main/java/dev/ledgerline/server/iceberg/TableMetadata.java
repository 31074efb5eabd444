package dev.ledgerline.server.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.Comments;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.log.DefinitionSize;
import dev.ledgerline.core.log.StreamMark;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.upkeep.vacuum.StockFolders;
import dev.ledgerline.core.write.commit.StockAppend;
import dev.ledgerline.server.http.ListingSource;
import dev.ledgerline.server.routes.JsonList;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    private final SchemaIds columns;
    private final int specId;

    private TableMetadata(Table table, TableInfo info, SchemaIds columns, boolean forPyIceberg) {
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
     * What a client is to be shown.
     *
     * @param snapshots how many recent versions at most
     * @param mayAppend false if it asked for the table as it once was
     */
    record Audience(
            int snapshots,
            boolean isPyIceberg,
            boolean mayAppend,
            @Nullable OwnSnapshot own) {}

    /** The reply to "load table". Each version may have a schema of its own, so the schemas come last, one at a time. */
    static ListingSource.Source load(
            Table table,
            TableInfo info,
            List<StreamMark> marks,
            Audience audience,
            @Nullable String token,
            Cache cache) {
        TableMetadata metadata =
                new TableMetadata(table, info, SchemaIds.upTo(table, info, cache), audience.isPyIceberg);
        ObjectNode reply = JsonNodeFactory.instance.objectNode();
        reply.put("metadata-location", locationOf(info, audience.own));
        ObjectNode config = reply.putObject("config").put("scan-planning-mode", "server");
        if (token != null) {
            config.put("token", token);
        }
        String stub = audience.mayAppend && StockAppend.isAllowedBy(info)
                ? StubList.provide(info, metadata.specId, cache)
                : null;
        reply.set("metadata", metadata.withoutSchemas(audience, marks, stub));
        String whole = reply.toString();
        String opening = whole.substring(0, whole.length() - "}}".length()) + ",\"schemas\":[";
        long heldBytes = (long) BYTES_PER_FIELD * info.definition().leaves().size() + opening.length();
        return new JsonList(opening, metadata.schemas(cache).iterator(), "]}}", cache, heldBytes);
    }

    /**
     * Creates the file behind "metadata-location" unless the table's folder has it. Spark's executors open it to find
     * the schema of {@link EmptyDeletes}, and then take the partition specs from it too. Neither ever changes, so one
     * file serves all versions.
     */
    static void provideFile(Table table, TableInfo info, Store folder) {
        String name = FOLDER + fileOf(info);
        if (folder.size(name) < 0) {
            TableMetadata newest = new TableMetadata(table, info, SchemaIds.unaltered(info, info.version()), false);
            ObjectNode metadata = newest.withoutSchemas(new Audience(1, false, false, null), List.of(), null);
            metadata.putArray("schemas").add(EmptyDeletes.schema()).add(newest.schema.schema(newest.schema.id()));
            folder.create(name, ByteBuffer.wrap(Json.toBytes(metadata)));
        }
    }

    /**
     * A client ignores a refresh that brings the same location, so each version spells the one file in its own way.
     * Iceberg's S3 client drops all from the "#" on, and Hadoop drops the step before the "..".
     */
    private static String locationOf(TableInfo info, @Nullable OwnSnapshot own) {
        String state = info.version() + (own == null ? "" : "-" + own.id());
        return info.location() + "/" + FOLDER + fileOf(info) + "#" + state + "/../" + fileOf(info);
    }

    private static String fileOf(TableInfo info) {
        return IcebergSchema.uuidOf(info) + "-" + specId(info, false) + ".metadata.json";
    }

    /**
     * A request for a plan names no table id. But a Java client refuses a file whose spec it lacks, so this id keeps one that
     * loaded a table from reading the next of that name. PyIceberg would read on without the partition values.
     */
    static int specId(TableInfo info, boolean forPyIceberg) {
        return forPyIceberg ? 0 : IcebergSchema.uuidOf(info).hashCode() & (Integer.MAX_VALUE >> 1);
    }

    static int unpartitionedSpecId(TableInfo info) {
        return specId(info, false) + (info.partitionBy().isEmpty() ? 0 : 1);
    }

    /** @param stubList null if the client may not append */
    private ObjectNode withoutSchemas(Audience audience, List<StreamMark> marks, @Nullable String stubList) {
        ObjectNode metadata = JsonNodeFactory.instance
                .objectNode()
                .put("format-version", 2)
                .put("table-uuid", IcebergSchema.uuidOf(info))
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
        if (!audience.isPyIceberg) {
            specs.addObject()
                    .put("spec-id", HandleGuard.VERSION.specId(info, info.version()))
                    .putArray("fields");
        }
        metadata.putArray("sort-orders").addObject().put("order-id", 0).putArray("fields");
        putProperties(metadata.putObject("properties"), stubList != null, audience.isPyIceberg);
        metadata.putObject("refs").putObject("main").put("type", "branch").put("snapshot-id", info.version());
        String absentList = info.location() + "/" + FOLDER
                + (stubList == null ? "read-only-catalog-without-manifests.avro" : StubList.MANIFEST);
        new Snapshots(info, columns, stubList == null ? absentList : stubList, absentList)
                .putInto(metadata, table.readableHistory(info.version() + 1, audience.snapshots), marks, audience.own);
        return metadata;
    }

    private void putProperties(ObjectNode properties, boolean takesAppends, boolean forPyIceberg) {
        ArrayNode mapping = schema.nameMapping();
        if (forPyIceberg) {
            HandleGuard.addNamesTo(mapping, info);
        }
        properties.put("schema.name-mapping.default", mapping.toString());
        String comment = info.properties().get(Comments.KEY);
        if (comment != null) {
            properties.put("comment", comment);
        }
        // To Iceberg's cleanup every data file would be an orphan.
        properties.put("gc.enabled", "false");
        if (takesAppends) {
            StockFolders folders = StockFolders.of(info.id());
            properties
                    .put("write.data.path", info.location() + "/" + folders.data() + (forPyIceberg ? "" : newFolder()))
                    .put("write.metadata.path", info.location() + "/" + folders.manifests())
                    .put("write.parquet.compression-codec", "zstd")
                    .put("commit.manifest-merge.enabled", "false");
        } else {
            // A client would otherwise write its data files before it met any refusal. Each fails on this value first.
            properties.put(
                    forPyIceberg ? "commit.manifest-merge.enabled" : "write.format.default",
                    "none, since Ledgerline's Iceberg catalog is read-only for a table without iceberg.appends=true");
        }
    }

    /**
     * A Spark stream that starts again overwrites the files of its last batch, whose commit may have landed or be on its
     * way. So each load, even of the same version, has a folder of its own. They sort by age.
     */
    private String newFolder() {
        HexFormat hex = HexFormat.of();
        return "/" + hex.toHexDigits(info.version(), 10) + "-"
                + hex.toHexDigits(UUID.randomUUID().getLeastSignificantBits());
    }

    /** Each is made when it is taken. A client takes only snapshots from the longer list, so these cover that too. */
    private Stream<JsonNode> schemas(Cache cache) {
        return Stream.concat(
                Stream.of(EmptyDeletes.schema()),
                columns.allUpTo(info.version()).entrySet().stream()
                        .map(last -> schemaAt(last.getKey(), last.getValue(), cache))
                        .filter(Objects::nonNull));
    }

    /** Null if the version cannot be read, which must not stop queries of the newest. */
    private @Nullable JsonNode schemaAt(int id, long version, Cache cache) {
        if (id == schema.id() || schema.hasOnlyGrown()) {
            return schema.schema(id);
        }
        EarlierSchema key = new EarlierSchema(info.location(), info.id(), id);
        TableDefinition earlier = cache.peek(key);
        if (earlier == null) {
            try {
                earlier = table.describe(At.version(version)).definition();
            } catch (LedgerlineException e) {
                if (e.code() != ErrorCode.VERSION_EXPIRED && e.code() != ErrorCode.CORRUPT) {
                    throw e;
                }
                return null;
            }
            cache.put(key, earlier, DefinitionSize.of(earlier));
        }
        return new IcebergSchema(earlier).schema(id);
    }

    private record EarlierSchema(String location, String tableId, int id) {}
}
