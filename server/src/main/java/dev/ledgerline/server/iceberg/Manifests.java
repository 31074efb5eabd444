package dev.ledgerline.server.iceberg;

import static dev.ledgerline.server.iceberg.AvroFiles.number;
import static dev.ledgerline.server.iceberg.AvroFiles.required;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.core.store.Store;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** Reads which files a request appends, from the manifests that its writer has stored in the table's folder. */
record Manifests(Store folder, List<Field> partitionColumns) {
    private static final int DATA = 0;
    private static final int ADDED = 1;

    /** @param withoutNaN the ids of the fields in which the writer has counted none */
    record Added(String path, long size, Map<String, @Nullable String> partitionValues, Set<Integer> withoutNaN) {}

    /** The last snapshot's list must keep the table's files, and have nothing else but what the request adds. */
    void forEachAdded(List<JsonNode> snapshots, Consumer<Added> action) {
        String list =
                pathOf(snapshots.get(snapshots.size() - 1).path("manifest-list").asText());
        Set<Long> ids = snapshots.stream().map(AppendRequest::idOf).collect(Collectors.toSet());
        AtomicBoolean keepsFiles = new AtomicBoolean();
        AvroFiles.forEach(folder, list, folder.size(list), manifest -> {
            if (required(manifest, "manifest_path").toString().endsWith(StubList.MANIFEST)) {
                keepsFiles.set(true);
            } else if (ids.contains(number(manifest, "added_snapshot_id"))) {
                read(manifest, action);
            } else {
                throw refusal("the manifests of another snapshot");
            }
        });
        if (!keepsFiles.get()) {
            throw refusal("a snapshot that drops the table's files");
        }
    }

    private void read(GenericRecord manifest, Consumer<Added> action) {
        String path = pathOf(required(manifest, "manifest_path").toString());
        AtomicLong files = new AtomicLong();
        AvroFiles.forEach(folder, path, number(manifest, "manifest_length"), entry -> {
            files.incrementAndGet();
            action.accept(added(entry));
        });
        // A file that is cut between two blocks looks whole. Iceberg before 1.5 had the second name.
        long stated = number(
                manifest, manifest.hasField("added_files_count") ? "added_files_count" : "added_data_files_count");
        if (files.get() != stated) {
            throw LedgerlineException.badRequest(
                    "The manifest %s has %d files, and its list says %d. Nothing was written."
                            .formatted(path, files.get(), stated));
        }
    }

    private Added added(GenericRecord entry) {
        GenericRecord file = (GenericRecord) required(entry, "data_file");
        if (number(entry, "status") != ADDED || number(file, "content") != DATA) {
            throw refusal("removals, delete files or rewritten manifests");
        }
        String path = pathOf(required(file, "file_path").toString());
        if (!required(file, "file_format").toString().equalsIgnoreCase("parquet")) {
            throw LedgerlineException.badRequest(
                    path + " is not Parquet, as a table's files must be. Nothing was written.");
        }
        Set<Integer> withoutNaN = new HashSet<>();
        if (file.hasField("nan_value_counts") && file.get("nan_value_counts") instanceof List<?> counts) {
            for (Object count : counts) {
                if (number((GenericRecord) count, "value") == 0) {
                    withoutNaN.add((int) number((GenericRecord) count, "key"));
                }
            }
        }
        GenericRecord partition = (GenericRecord) required(file, "partition");
        return new Added(path, number(file, "file_size_in_bytes"), valuesOf(partition, path), withoutNaN);
    }

    private Map<String, @Nullable String> valuesOf(GenericRecord partition, String path) {
        if (partition.getSchema().getFields().size() != partitionColumns.size()) {
            throw LedgerlineException.badRequest(path + " is not partitioned as the table is. Nothing was written.");
        }
        Map<String, @Nullable String> values = new LinkedHashMap<>();
        for (Field column : partitionColumns) {
            Object value = partition.get(values.size());
            values.put(column.name(), value == null ? null : IcebergValues.partitionText(column, value));
        }
        return values;
    }

    private String pathOf(String location) {
        String plain = location.startsWith("file:") ? location.replaceFirst("file:/+", "/") : location;
        if (!plain.startsWith(folder.location() + "/")) {
            throw LedgerlineException.badRequest(location + " does not lie under the table's folder, "
                    + folder.location() + ". Nothing was written.");
        }
        return plain.substring(folder.location().length() + 1);
    }

    private static LedgerlineException refusal(String what) {
        return LedgerlineException.badRequest(AppendRequest.onlyAppends(what));
    }
}
