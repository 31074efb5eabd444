package dev.ledgerline.delta.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.delta.log.DeletionVector;
import dev.ledgerline.delta.parquet.JsonRows;
import dev.ledgerline.delta.parquet.ParquetInput;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** The rows that a snapshot's delete files take out of its data files. Thread-safe once it is made. */
final class Deletes {
    private static final int BY_EQUALITY = 2;

    /** The length before a vector, and the checksum after it. */
    private static final int FRAME_BYTES = 8;

    private static final int BYTES_PER_FILE = 600;
    private static final int BYTES_PER_ROW = 2;
    private static final String REMEDY = " Nothing was imported. Apply the deletes in Iceberg first, by"
            + " rewrite_data_files with 'delete-file-threshold' 1 and 'remove-dangling-deletes' true.";

    private final Locations locations;
    private final long limitBytes;

    /** By data file, and by the sequence number of the deletes. */
    private final Map<String, NavigableMap<Long, Roaring64NavigableMap>> positions = new HashMap<>();

    private Manifests.@Nullable Entry lastByEquality;
    private long heldBytes;

    Deletes(Manifests manifests, Locations locations, long limitBytes) {
        this.locations = locations;
        this.limitBytes = limitBytes;
        manifests.forEachDeleteFile(this::read);
    }

    private void read(Manifests.Entry file) {
        String format = file.text("file_format");
        if (file.number("content") == BY_EQUALITY) {
            if (lastByEquality == null || file.sequence() > lastByEquality.sequence()) {
                lastByEquality = file;
            }
        } else if (format.equalsIgnoreCase("puffin")) {
            readVector(file);
        } else if (format.equalsIgnoreCase("parquet")) {
            readPositions(file);
        } else {
            throw LedgerlineException.badRequest(
                    "The position delete file " + file.location() + " is " + format + ", and not Parquet." + REMEDY);
        }
    }

    /** It is framed and spelled as Delta Lake's are. */
    private void readVector(Manifests.Entry file) {
        Roaring64NavigableMap rows = new DeletionVector(
                        "p",
                        Locations.nameOf(file.location()),
                        file.number("content_offset"),
                        (int) file.number("content_size_in_bytes") - FRAME_BYTES,
                        file.number("record_count"))
                .loadNamed(Locations.storeOf(file.location()), REMEDY);
        hold(rows.getLongSizeInBytes());
        rowsOf(locations.of(file.text("referenced_data_file")), file.sequence()).or(rows);
    }

    private void readPositions(Manifests.Entry file) {
        ParquetInput input = new ParquetInput(Locations.storeOf(file.location()), Locations.nameOf(file.location()));
        MessageType stored = input.schema();
        if (!stored.containsField("file_path")
                || !stored.containsField("pos")
                || input.rowCount() != file.number("record_count")) {
            throw LedgerlineException.badRequest(
                    file.location() + " is not the position delete file that its manifest describes." + REMEDY);
        }
        MessageType wanted = new MessageType(stored.getName(), stored.getType("file_path"), stored.getType("pos"));
        var last = new Object() {
            String path = "";
            Roaring64NavigableMap rows = new Roaring64NavigableMap();
        };
        for (int group = 0; group < input.rowGroupCount(); group++) {
            input.read(group, wanted, new JsonRows(wanted), row -> {
                if (!row.path("file_path").asText().equals(last.path)) {
                    last.path = row.path("file_path").asText();
                    last.rows = rowsOf(locations.of(last.path), file.sequence());
                }
                last.rows.addLong(row.path("pos").asLong());
                hold(BYTES_PER_ROW);
            });
        }
    }

    private Roaring64NavigableMap rowsOf(String dataFile, long sequence) {
        return positions.computeIfAbsent(dataFile, unseen -> new TreeMap<>()).computeIfAbsent(sequence, unseen -> {
            hold(BYTES_PER_FILE + dataFile.length());
            return new Roaring64NavigableMap();
        });
    }

    private void hold(long bytes) {
        heldBytes += bytes;
        if (heldBytes > limitBytes) {
            throw LedgerlineException.tooLarge(
                    "The Iceberg table's position deletes do not fit in this --memory." + REMEDY + " Or raise it.");
        }
    }

    /** Only its rows could tell which of them an equality delete means. */
    void requireNoneByEquality(Manifests.Entry dataFile) {
        if (lastByEquality != null && dataFile.sequence() < lastByEquality.sequence()) {
            throw LedgerlineException.badRequest("The Iceberg table has equality deletes, such as "
                    + lastByEquality.location() + ", which may apply to " + dataFile.location() + "." + REMEDY);
        }
    }

    /** Empty if the file has all its rows. */
    String idOf(String dataFile, long sequence) {
        Roaring64NavigableMap rows = of(dataFile, sequence);
        if (rows.isEmpty()) {
            return "";
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            rows.serializePortable(new DataOutputStream(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return UUID.nameUUIDFromBytes(bytes.toByteArray()).toString();
    }

    synchronized Roaring64NavigableMap of(String dataFile, long sequence) {
        Roaring64NavigableMap all = new Roaring64NavigableMap();
        NavigableMap<Long, Roaring64NavigableMap> bySequence = positions.get(dataFile);
        if (bySequence != null) {
            bySequence.tailMap(sequence, true).values().forEach(all::or);
        }
        return all;
    }
}
