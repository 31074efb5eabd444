package dev.ledgerline.delta.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Z85;
import dev.ledgerline.core.store.Store;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Where the log keeps the rows that were deleted from a data file. */
public record DeletionVector(String storageType, String pathOrInline, long offset, int sizeBytes, long cardinality) {
    private static final int MAGIC = 1681511377;
    private static final int UUID_LETTERS = 20;

    /** The vector of an add or a remove, if it has one. */
    public static @Nullable DeletionVector of(JsonNode fileAction) {
        JsonNode vector = fileAction.path("deletionVector");
        return vector.isObject()
                ? new DeletionVector(
                        vector.path("storageType").asText(),
                        vector.path("pathOrInlineDv").asText(),
                        vector.path("offset").asLong(0),
                        vector.path("sizeInBytes").asInt(),
                        vector.path("cardinality").asLong())
                : null;
    }

    /** Together with a path, this identifies a file in the log. */
    public UUID id() {
        return UUID.nameUUIDFromBytes((storageType + pathOrInline + "@" + offset).getBytes(UTF_8));
    }

    /** The positions of the deleted rows. */
    public Roaring64NavigableMap load(Store table) {
        return load(
                () -> storageType.equals("i")
                        ? Z85.decode(pathOrInline)
                        : readStored(
                                table,
                                storageType.equals("u")
                                        ? nameFromUuid()
                                        : LogPaths.nameUnder(table.location(), pathOrInline)),
                " Purge it in Delta Lake with REORG TABLE.");
    }

    /** The same for one whose path is a literal name in the folder. */
    public Roaring64NavigableMap loadNamed(Store folder, String remedy) {
        return load(() -> readStored(folder, pathOrInline), remedy);
    }

    private interface Bytes {
        byte[] read() throws IOException;
    }

    private Roaring64NavigableMap load(Bytes stored, String remedy) {
        try {
            byte[] bytes = stored.read();
            DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes));
            if (Integer.reverseBytes(in.readInt()) != MAGIC) {
                throw new IOException("its format is unknown");
            }
            Roaring64NavigableMap rows = new Roaring64NavigableMap();
            rows.deserializePortable(in);
            if (rows.getLongCardinality() != cardinality) {
                throw new IOException("it does not hold as many rows as the log says");
            }
            return rows;
        } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException e) {
            throw new LedgerlineException(
                    ErrorCode.BAD_REQUEST,
                    "The deletion vector '" + pathOrInline + "' cannot be read: " + e.getMessage() + "." + remedy,
                    e);
        }
    }

    private byte[] readStored(Store table, @Nullable String name) throws IOException {
        if (name == null || sizeBytes < 0 || table.size(name) < offset + sizeBytes + 2 * Integer.BYTES) {
            throw new IOException("its file is missing, cut short or outside the table's folder");
        }
        ByteBuffer framed = ByteBuffer.allocate(sizeBytes + 2 * Integer.BYTES);
        table.read(name, offset, framed.array(), 0, framed.capacity());
        boolean sizeMatches = framed.getInt() == sizeBytes;
        byte[] bytes = new byte[sizeBytes];
        framed.get(bytes);
        CRC32 checksum = new CRC32();
        checksum.update(bytes);
        if (!sizeMatches || framed.getInt() != (int) checksum.getValue()) {
            throw new IOException("it fails its checksum");
        }
        return bytes;
    }

    private String nameFromUuid() throws IOException {
        int folderLength = pathOrInline.length() - UUID_LETTERS;
        ByteBuffer uuid = ByteBuffer.wrap(Z85.decode(pathOrInline.substring(folderLength)));
        return (folderLength == 0 ? "" : pathOrInline.substring(0, folderLength) + "/") + "deletion_vector_"
                + new UUID(uuid.getLong(), uuid.getLong()) + ".bin";
    }
}
