package dev.ledgerline.server.iceberg;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.server.iceberg.TaskFormat.DeleteFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import org.roaringbitmap.RoaringBitmap;

/**
 * Iceberg's deletion vectors, with no row in them. PyIceberg reads every row group of a file that has one, where Arrow would
 * skip some by their bounds. It looks a vector up by its data file's location, so each plan needs its own.
 */
final class EmptyVectors {
    /** Bounds the memory. */
    private static final int FOOTER_BYTES = 256 << 10;

    private static final String PUFFIN_MAGIC = "PFA1";
    private static final int VECTOR_MAGIC = 0xD1D33964;
    private static final byte[] VECTOR = emptyVector();
    private static final byte[] BLOB = JsonBuffer.literal("""
            {"type":"deletion-vector-v1","fields":[],"snapshot-id":-1,"sequence-number":-1,\
            "offset":%s,"length":%s,"properties":{"cardinality":"0","referenced-data-file":\
            """.formatted(PUFFIN_MAGIC.length(), VECTOR.length));

    private final TableInfo table;
    private final JsonBuffer blobs = new JsonBuffer(1 << 10);
    private final Map<RunId, RoaringBitmap> rows = new HashMap<>();
    private final List<DeleteFile> stored = new ArrayList<>();

    private EmptyVectors(TableInfo table) {
        this.table = table;
    }

    /** Stores one for each of these files, where vacuum will find it. */
    static List<DeleteFile> provide(TableInfo table, ImportedFiles imported, Collection<Selection> files) {
        EmptyVectors vectors = new EmptyVectors(table);
        files.stream()
                // So that a repeated plan finds its vectors.
                .sorted(Comparator.comparing(some -> some.run().ref().id().toString()))
                .forEachOrdered(some -> vectors.add(some, imported));
        vectors.flush();
        return vectors.stored;
    }

    private void add(Selection files, ImportedFiles imported) {
        for (EntryCursor entry = files.run().entries(files.rows()); entry.advance(); ) {
            String root = (entry.flags() & RowBatch.EXTERNAL) == 0 ? table.location() : imported.rootOf(entry.path());
            blobs.raw(rows.isEmpty() ? "{\"blobs\":[" : ",").raw(BLOB);
            blobs.string(TaskFormat.withSlash(root) + entry.path()).raw("}}");
            rows.computeIfAbsent(files.run().ref().id(), run -> new RoaringBitmap())
                    .add(entry.row());
            if (blobs.size() > FOOTER_BYTES) {
                flush();
            }
        }
    }

    private void flush() {
        if (rows.isEmpty()) {
            return;
        }
        blobs.raw("]}");
        stored.add(new DeleteFile(
                store(table, "deletes-nothing", Arrays.copyOf(blobs.array(), blobs.size())), Map.copyOf(rows)));
        rows.clear();
        blobs.clear();
    }

    /** A file of vectors that has none. */
    static DeleteFile provideBlank(TableInfo table, String stem) {
        return new DeleteFile(store(table, stem, JsonBuffer.literal("{\"blobs\":[]}")), Map.of());
    }

    /** Returns the entry for a reply's "delete-files". */
    private static ObjectNode store(TableInfo table, String stem, byte[] footer) {
        byte[] content = puffinOf(footer);
        return JsonNodeFactory.instance
                .objectNode()
                .put("spec-id", TableMetadata.specId(table, true))
                .put("content", "position-deletes")
                .put("file-format", "puffin")
                .put("file-path", PlanFiles.provide(table, stem, ".puffin", content))
                .put("file-size-in-bytes", content.length)
                .put("record-count", 0);
    }

    private static byte[] puffinOf(byte[] footer) {
        byte[] magic = JsonBuffer.literal(PUFFIN_MAGIC);
        int noFlags = 0;
        return ByteBuffer.allocate(3 * magic.length + VECTOR.length + footer.length + 2 * Integer.BYTES)
                .order(LITTLE_ENDIAN)
                .put(magic)
                .put(VECTOR)
                .put(magic)
                .put(footer)
                .putInt(footer.length)
                .putInt(noFlags)
                .put(magic)
                .array();
    }

    /** It has one empty bitmap, under the key 0. PyIceberg fails on a vector without any. */
    private static byte[] emptyVector() {
        RoaringBitmap none = new RoaringBitmap();
        int length = Integer.BYTES + Long.BYTES + Integer.BYTES + none.serializedSizeInBytes();
        ByteBuffer vector = ByteBuffer.allocate(length + 2 * Integer.BYTES);
        vector.putInt(length).putInt(VECTOR_MAGIC).putLong(Long.reverseBytes(1)).putInt(0);
        none.serialize(vector);
        CRC32 checksum = new CRC32();
        checksum.update(vector.array(), Integer.BYTES, length);
        return vector.putInt((int) checksum.getValue()).array();
    }
}
