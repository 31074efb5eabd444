package dev.ledgerline.core.envelope;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Crc32c;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Objects;
import java.util.ServiceLoader;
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
    TASK_RESULT('V'),
    /** A task's change without its look-ups, which is only read. */
    BARE_RESULT('T'),
    /** A compaction's job in formats 1 and 2. */
    KEY_SET('Y'),
    KEY_ROWS('Z'),
    COMPACTION('C'),
    /** The input or the result of a background job. */
    JOB('J'),
    USE('U'),
    WITNESS('W'),
    MARKER('K'),
    TENURE('E'),
    CATALOG('N'),
    BACKUP('b'),
    COPY_INDEX('x'),
    /** These two are only read. A later format under their tags would keep a release of format 3 from its own backups. */
    FORMAT_3_BACKUP('B'),
    FORMAT_3_COPY_INDEX('X'),
    INTENT('I'),
    PREPARED('Q'),
    /** Not stored: a request or reply between coordinators. */
    MESSAGE('M');

    /** What a body is sealed in unless it is {@link Versioned}, so that release 0.4.0 can share a store and a cluster. */
    public static final byte FORMAT_VERSION = 4;

    /** The newest that this release reads. */
    public static final byte NEWEST_FORMAT = 5;

    /** From this format on, bodies are today's records, less the fields that came later. */
    private static final byte FIRST_TAGGED_FORMAT = 3;

    private static final int MAGIC = 0x4C444752;

    private static final int HEADER_BYTES = 6;

    /** The head of a CBOR text of 16 bytes. */
    private static final byte ORIGIN_HEAD = 0x70;

    private static final int ORIGIN_BYTES = 17;

    private final byte tag;

    /** Loaded only where a table has such objects. */
    private static final class Old {
        static final OldFormats FORMATS = ServiceLoader.load(OldFormats.class, Envelope.class.getClassLoader())
                .findFirst()
                .orElseThrow();
    }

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

    /** The format that {@code bytes} claim to be in, or 0 if they are no envelope. */
    public static int formatOf(byte[] bytes) {
        return kindOf(bytes) == null ? 0 : bytes[5];
    }

    /** Refuses, as {@code bad_request} or {@code too_large}, what cannot be encoded or what no store would read whole. */
    public byte[] seal(Object value) {
        byte[] sealed;
        try {
            sealed = Cbor.write(value, HEADER_BYTES, Integer.BYTES);
        } catch (IOException e) {
            throw unstorable(e);
        }
        requireReadable(sealed.length);
        int format = value instanceof Versioned body ? body.format() : FORMAT_VERSION;
        ByteBuffer frame = ByteBuffer.wrap(sealed).putInt(MAGIC).put(tag).put((byte) format);
        return frame.putInt(sealed.length - Integer.BYTES, checksum(sealed)).array();
    }

    /**
     * The origin behind the body of a slot, root or floor of format 2, or null if it has none. The body is never taken for
     * one: a map ends in 0xFF, and a number is too short.
     */
    public static @Nullable Long originIn(byte[] sealed) {
        int at = sealed.length - Integer.BYTES - ORIGIN_BYTES;
        if (formatOf(sealed) != 2 || at <= HEADER_BYTES || sealed[at] != ORIGIN_HEAD) {
            return null;
        }
        String digits = new String(sealed, at + 1, ORIGIN_BYTES - 1, US_ASCII);
        return digits.chars().allMatch(HexFormat::isHexDigit) ? HexFormat.fromHexDigitsToLong(digits) : null;
    }

    /** The bytes that {@code value} takes in a body, or a few more. Refuses one that cannot be encoded, or not be decoded again. */
    public static <T> long measure(T value, Class<T> type) {
        try {
            return Cbor.measure(value, type);
        } catch (IOException e) {
            throw unstorable(e);
        }
    }

    /** Refuses to make an object of this size if readers would take it for damage. */
    public static void requireReadable(long bytes) {
        if (bytes > Store.LARGEST_WHOLE_READ_BYTES) {
            throw LedgerlineException.tooLarge("This would make an object of " + bytes + " bytes, and at most "
                    + Store.LARGEST_WHOLE_READ_BYTES + " can be read back. Nothing was written.");
        }
    }

    private static LedgerlineException unstorable(IOException failure) {
        String problem = failure instanceof JsonProcessingException json ? Json.problemOf(json) : failure.getMessage();
        return new LedgerlineException(
                ErrorCode.BAD_REQUEST,
                "This cannot be stored so that it reads back (" + problem + "). Nothing was written.",
                failure);
    }

    public boolean isIntact(byte[] bytes) {
        return kindOf(bytes) == this && checksumIn(bytes) == checksum(bytes);
    }

    /** Decodes {@code bytes}, or throws a {@link CorruptException} that names {@code objectName}. */
    public <T> T open(String objectName, byte[] bytes, Class<T> type) {
        if (!isIntact(bytes)) {
            throw new CorruptException(objectName, "its checksum does not match");
        }
        return decode(objectName, bytes[5], type, new OldFormats.Body() {
            @Override
            public <B> B read(Class<B> as) throws IOException {
                return Cbor.read(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES - Integer.BYTES, as);
            }
        });
    }

    /** The numbers under the first tags of an object of which only the start is at hand. Null if it begins otherwise. */
    public long @Nullable [] leadingNumbers(byte[] start, String... tags) {
        return kindOf(start) == this && start[5] >= FIRST_TAGGED_FORMAT && start[5] <= NEWEST_FORMAT
                ? Cbor.leadingNumbers(start, HEADER_BYTES, tags)
                : null;
    }

    /**
     * Reads an object in pieces that an earlier release made too large to hold.
     *
     * @param refusal what reading it whole gave, which is thrown if its size was not the reason
     */
    public <T> T readOversized(Store store, String objectName, Class<T> type, CorruptException refusal) {
        long size = store.size(objectName);
        if (size <= Store.LARGEST_WHOLE_READ_BYTES) {
            throw refusal;
        }
        long end = size - Integer.BYTES;
        byte[] header = new byte[HEADER_BYTES + Integer.BYTES];
        store.readUncached(objectName, 0, header, 0, header.length);
        if (kindOf(header) != this) {
            throw refusal;
        }
        byte[] trailer = new byte[Integer.BYTES];
        store.readUncached(objectName, end, trailer, 0, trailer.length);
        CRC32C crc = new CRC32C();
        new StoredBytes(store, objectName, 0, end).addTo(crc);
        if ((int) crc.getValue() != checksumIn(trailer)) {
            store.distrust(objectName);
            throw new CorruptException(objectName, "its checksum does not match");
        }
        return decode(objectName, header[5], type, new OldFormats.Body() {
            @Override
            public <B> B read(Class<B> as) throws IOException {
                return Cbor.readLarge(new StoredBytes(store, objectName, HEADER_BYTES, end), as);
            }
        });
    }

    /** Not a {@link CorruptException}: falling back past an intact object would undo a newer release's work. */
    public static LedgerlineException needsUpgrade(String cause) {
        return new LedgerlineException(ErrorCode.INTERNAL, cause + ". Upgrade Ledgerline.");
    }

    private <T> T decode(String objectName, byte version, Class<T> type, OldFormats.Body body) {
        if (version < 1 || version > NEWEST_FORMAT) {
            throw needsUpgrade(objectName + " has format version " + version
                    + ", but this release reads only up to version " + NEWEST_FORMAT);
        }
        if (this == MESSAGE && version < FORMAT_VERSION) {
            throw new CorruptException(objectName, "it comes from an earlier release");
        }
        try {
            T value = version >= FIRST_TAGGED_FORMAT ? body.read(type) : Old.FORMATS.read(body, type);
            return Objects.requireNonNull(value, "it is null");
        } catch (InvalidTypeIdException e) {
            throw needsUpgrade(objectName + " holds a kind of record that this release does not know");
        } catch (IOException | RuntimeException e) {
            // A newer run or feature that it names is no damage, and nor is a store that fails meanwhile.
            for (Throwable cause = e; cause != null; cause = cause.getCause()) {
                if (cause instanceof LedgerlineException other
                        && (other.code() == ErrorCode.INTERNAL || other instanceof StoreException)) {
                    throw other;
                }
            }
            throw new CorruptException(objectName, "it cannot be decoded: " + e.getMessage());
        }
    }

    /** Reads and opens an object, or returns null if it is absent. */
    public <T> @Nullable T read(Store store, String objectName, Class<T> type) {
        byte[] bytes;
        try {
            bytes = store.read(objectName);
        } catch (CorruptException e) {
            return readOversized(store, objectName, type, e);
        }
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
        return Crc32c.of(sealed, 0, sealed.length - Integer.BYTES);
    }
}
