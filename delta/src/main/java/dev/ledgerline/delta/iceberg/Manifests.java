package dev.ledgerline.delta.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** The live files of a snapshot. It holds the list of manifests, and one block of one of them. */
final class Manifests {
    private static final int DELETED = 2;

    private final Locations locations;
    private final JsonNode summary;
    private final List<Manifest> manifests = new ArrayList<>();

    /** @param liveFiles -1 if the list does not say */
    private record Manifest(String location, boolean hasDeletes, int spec, long sequence, long liveFiles) {}

    /**
     * A data file or a delete file.
     *
     * @param sequence its data sequence number, by which deletes apply to earlier files only
     */
    record Entry(String location, int spec, long sequence, GenericRecord file) {
        long number(String field) {
            return Manifests.number(file, field, -1);
        }

        String text(String field) {
            return Objects.toString(valueOf(file, field), "");
        }
    }

    Manifests(TableMetadata table) {
        locations = table.locations();
        summary = table.snapshot().path("summary");
        if (table.snapshot().isObject()) {
            forEachRecord(locations.of(table.snapshot().path("manifest-list").asText()), this::add);
        }
    }

    /** Iceberg before 1.5 had the second names. */
    private void add(GenericRecord listed) {
        long added = number(listed, "added_files_count", number(listed, "added_data_files_count", -1));
        long existing = number(listed, "existing_files_count", number(listed, "existing_data_files_count", -1));
        manifests.add(new Manifest(
                locations.of(listed.get("manifest_path")),
                number(listed, "content", 0) != 0,
                (int) number(listed, "partition_spec_id", 0),
                number(listed, "sequence_number", 0),
                added < 0 || existing < 0 ? -1 : added + existing));
    }

    void forEachDataFile(Consumer<Entry> action) {
        forEach(false, "total-data-files", action);
    }

    void forEachDeleteFile(Consumer<Entry> action) {
        forEach(true, "total-delete-files", action);
    }

    /** An Avro file that is cut between two blocks looks whole, so the entries are counted. */
    private void forEach(boolean ofDeletes, String total, Consumer<Entry> action) {
        long[] found = {0};
        for (Manifest manifest : manifests) {
            if (manifest.hasDeletes != ofDeletes) {
                continue;
            }
            long before = found[0];
            forEachRecord(manifest.location, entry -> {
                if (number(entry, "status", DELETED) != DELETED) {
                    GenericRecord file = (GenericRecord) entry.get("data_file");
                    long sequence = number(entry, "sequence_number", manifest.sequence);
                    action.accept(new Entry(locations.of(file.get("file_path")), manifest.spec, sequence, file));
                    found[0]++;
                }
            });
            if (manifest.liveFiles >= 0 && manifest.liveFiles != found[0] - before) {
                throw cutShort(manifest.location, found[0] - before, manifest.liveFiles);
            }
        }
        // Some writers have overstated these, so only a list without any such file is held to them.
        if (found[0] == 0 && summary.path(total).asLong() > 0) {
            throw cutShort(
                    "The snapshot's manifest list", 0, summary.path(total).asLong());
        }
    }

    private static LedgerlineException cutShort(String what, long found, long stated) {
        return LedgerlineException.badRequest(
                "%s has %d live files, where Iceberg's metadata states %d. Is it cut short? Nothing was imported."
                        .formatted(what, found, stated));
    }

    private static void forEachRecord(String location, Consumer<GenericRecord> action) {
        try (DataFileStream<GenericRecord> records =
                new DataFileStream<>(Locations.open(location), new GenericDatumReader<>())) {
            records.forEach(action);
        } catch (IOException | AvroRuntimeException | ClassCastException e) {
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST,
                    location + " cannot be read as a manifest or their list (" + e.getMessage()
                            + "). Nothing was imported.",
                    e);
        }
    }

    private static @Nullable Object valueOf(GenericRecord record, String field) {
        return record.hasField(field) ? record.get(field) : null;
    }

    private static long number(GenericRecord record, String field, long ifAbsent) {
        return valueOf(record, field) instanceof Number number ? number.longValue() : ifAbsent;
    }
}
