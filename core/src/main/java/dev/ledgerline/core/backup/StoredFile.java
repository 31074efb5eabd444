package dev.ledgerline.core.backup;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.core.store.Upload;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An object that should have {@code size} bytes. It is read a megabyte at a time.
 *
 * <p>Every read throws {@link Unsound} unless the object is there with just that size.
 *
 * @param modificationTime its entry's, or 0
 * @param crc32c its entry's, which every read tests too
 */
record StoredFile(
        Store store,
        String name,
        long size,
        long modificationTime,
        @Nullable Long crc32c) {
    private static final int STEP_BYTES = 1 << 20;
    private static final int LEAST_BUFFER_BYTES = 32 << 10;

    /** The object is missing, or is not what it should be. */
    static final class Unsound extends LedgerlineException {
        private static final long serialVersionUID = 1;

        Unsound(StoredFile file, String problem) {
            super(ErrorCode.CORRUPT, "The file " + file.location() + " " + problem + ".");
        }
    }

    StoredFile(Store store, String name, long size) {
        this(store, name, size, 0, null);
    }

    /** What copying a file holds: a piece each for the read, the check, the copy and the upload. */
    static long memoryBytes(long size) {
        return 4 * Math.min(Math.max(size, LEAST_BUFFER_BYTES), STEP_BYTES);
    }

    boolean isThere() {
        return Names.isValid(name) && store.size(name) == size;
    }

    /** False if either store tells no date. */
    boolean wasStoredBefore(StoredFile other) {
        return store.storedMillis(name).orElse(Long.MAX_VALUE)
                < other.store.storedMillis(other.name).orElse(Long.MIN_VALUE);
    }

    /** The CRC32C of all its bytes. */
    int checksum(ContentCheck check) {
        return read(check, null, piece -> {});
    }

    void require(int checksum) {
        read(ContentCheck.NONE, checksum, piece -> {});
    }

    boolean has(int checksum) {
        try {
            require(checksum);
            return true;
        } catch (Unsound e) {
            return false;
        }
    }

    /**
     * Copies it, durably, unless {@code target} has the name already. A copy appears only if it is sound.
     *
     * @param expected its checksum, if that is known
     * @return its checksum, or null if the name was taken
     */
    @Nullable
    Integer copyTo(Store target, String targetName, ContentCheck check, @Nullable Integer expected) {
        if (size <= STEP_BYTES) {
            ByteBuffer content = ByteBuffer.allocate((int) size);
            int checksum = read(check, expected, content::put);
            if (!target.create(targetName, content.flip())) {
                target.makeDurable(targetName);
                return null;
            }
            return checksum;
        }
        try (Upload upload = target.upload(targetName)) {
            int checksum = read(check, expected, upload::write);
            try {
                upload.finish();
            } catch (StoreException e) {
                if (target.size(targetName) < 0
                        && target.list(targetName + "/", "", 1).isEmpty()) {
                    throw e;
                }
                target.makeDurable(targetName);
                return null;
            }
            return checksum;
        }
    }

    private int read(ContentCheck check, @Nullable Integer expected, Consumer<ByteBuffer> reader) {
        if (!Names.isValid(name)) {
            throw wrongSize(-1);
        }
        CRC32C checksum = new CRC32C();
        // A data file's name may have been another's before.
        store.distrust(name);
        try {
            ContentCheck.Ranges bytes = check.checked(location(), size, modificationTime, open());
            byte[] step = new byte[(int) Math.min(size, STEP_BYTES)];
            for (long position = 0; position < size; position += step.length) {
                int length = (int) Math.min(step.length, size - position);
                bytes.read(position, step, 0, length);
                checksum.update(step, 0, length);
                reader.accept(ByteBuffer.wrap(step, 0, length));
            }
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.CORRUPT || e instanceof Unsound) {
                throw e;
            }
            requireSize(store.size(name));
            throw damaged();
        } finally {
            store.distrust(name);
        }
        if ((expected != null && expected != (int) checksum.getValue())
                || (crc32c != null && crc32c != checksum.getValue())) {
            throw damaged();
        }
        return (int) checksum.getValue();
    }

    /** A small file takes one request, which also tells its size. */
    private ContentCheck.Ranges open() {
        if (size == 0 || size > STEP_BYTES) {
            requireSize(store.size(name));
            return (position, into, at, length) -> store.read(name, position, into, at, length);
        }
        byte[] whole = new byte[(int) size];
        requireSize(store.stream(
                name,
                new Span(0, size),
                (offset, bytes, length, unused) -> System.arraycopy(bytes, 0, whole, (int) offset, length)));
        return (position, into, at, length) -> System.arraycopy(whole, (int) position, into, at, length);
    }

    private void requireSize(long found) {
        if (found != size) {
            throw wrongSize(found);
        }
    }

    private Unsound wrongSize(long found) {
        return new Unsound(this, found < 0 ? "is missing" : "has " + found + " bytes instead of " + size);
    }

    private Unsound damaged() {
        return new Unsound(this, "is damaged: its checksum does not match");
    }

    String location() {
        return store.location() + "/" + name;
    }
}
