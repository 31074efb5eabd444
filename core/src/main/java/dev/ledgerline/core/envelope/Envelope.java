package dev.ledgerline.core.envelope;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The frame of every stored object that is not a run: {@code "LDGR"}, the kind, the format version, a CBOR body and a
 * CRC32C of all that.
 */
public enum Envelope {
    SLOT('S'),
    ROOT('R'),
    FLOOR('F'),
    DEAD_ROWS('D'),
    MERGE_PLAN('P'),
    TASK_RESULT('T'),
    COMPACTION('C'),
    USE('U'),
    WITNESS('W'),
    MARKER('K'),
    /** Not stored: a request or reply between coordinators. */
    MESSAGE('M');

    public static final byte FORMAT_VERSION = 2;

    private static final int MAGIC = 0x4C444752;

    /** Version 2 only adds components, so one decoder reads both. */
    private static final byte OLDEST_FORMAT_VERSION = 1;

    private static final int HEADER_BYTES = 6;

    private final byte tag;

    Envelope(char tag) {
        this.tag = (byte) tag;
    }

    /** The kind that {@code bytes} claim to be, or null if they are no envelope. */
    public static @Nullable Envelope kindOf(byte[] bytes) {
        if (bytes.length < HEADER_BYTES + Integer.BYTES
                || ByteBuffer.wrap(bytes).getInt() != MAGIC) {
            return null;
        }
        return Stream.of(values())
                .filter(kind -> kind.tag == bytes[4])
                .findAny()
                .orElse(null);
    }

    public byte[] seal(Object value) {
        byte[] body = Cbor.write(value);
        ByteBuffer sealed = ByteBuffer.allocate(HEADER_BYTES + body.length + Integer.BYTES);
        sealed.putInt(MAGIC).put(tag).put(FORMAT_VERSION).put(body);
        return sealed.putInt(checksum(sealed.array())).array();
    }

    /** Decodes {@code bytes}, or throws a {@link CorruptException} that names {@code objectName}. */
    public <T> T open(String objectName, byte[] bytes, Class<T> type) {
        if (kindOf(bytes) != this || checksumIn(bytes) != checksum(bytes)) {
            throw new CorruptException(objectName, "its checksum does not match");
        }
        if (bytes[5] < OLDEST_FORMAT_VERSION || bytes[5] > FORMAT_VERSION) {
            // Not a CorruptException: falling back past an intact object would undo a newer release's work.
            throw new LedgerlineException(
                    ErrorCode.INTERNAL,
                    objectName + " has format version " + bytes[5] + ", but this release reads only up to version "
                            + FORMAT_VERSION + ". Upgrade Ledgerline.");
        }
        try {
            return Objects.requireNonNull(
                    Cbor.read(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES - Integer.BYTES, type), "it is null");
        } catch (IOException | RuntimeException e) {
            // The same holds for a run of a newer format that it names.
            for (Throwable cause = e; cause != null; cause = cause.getCause()) {
                if (cause instanceof LedgerlineException newer && newer.code() == ErrorCode.INTERNAL) {
                    throw newer;
                }
            }
            throw new CorruptException(objectName, "it cannot be decoded: " + e.getMessage());
        }
    }

    /** Reads and opens an object, or returns null if it is absent. */
    public <T> @Nullable T read(Store store, String objectName, Class<T> type) {
        byte[] bytes = store.read(objectName);
        return bytes == null ? null : open(objectName, bytes, type);
    }

    /** Creates an object if absent. Either way, the object of that name is durable afterwards. */
    public boolean create(Store store, String objectName, Object value) {
        boolean created = store.create(objectName, ByteBuffer.wrap(seal(value)));
        if (!created) {
            store.makeDurable(objectName);
        }
        return created;
    }

    /** The checksum that sealed bytes end with. */
    public static int checksumIn(byte[] sealed) {
        return ByteBuffer.wrap(sealed).getInt(sealed.length - Integer.BYTES);
    }

    private static int checksum(byte[] sealed) {
        CRC32C crc = new CRC32C();
        crc.update(sealed, 0, sealed.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
