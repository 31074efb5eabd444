package dev.ledgerline.core.keys;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.store.Upload;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One object of an index that is being written. The store sees nothing until the buffer fills. Not thread-safe. */
final class ObjectOutput implements AutoCloseable {
    static final int BUFFER_BYTES = 64 << 10;

    private final KeyObjects objects;
    private final int number;
    private final int heldBytes;
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private @Nullable Upload upload;
    private int size;

    /** @param inlineLimitBytes the object stays in memory at least up to here */
    ObjectOutput(KeyObjects objects, int number, int inlineLimitBytes) {
        this.objects = objects;
        this.number = number;
        this.heldBytes = Math.max(BUFFER_BYTES, inlineLimitBytes);
    }

    int size() {
        return size;
    }

    /** Writes the first {@code length} bytes, with a checksum in place of the last four. */
    Extent writeSection(byte[] section, int length) {
        if (length > KeyObjects.MAX_SECTION_BYTES) {
            throw LedgerlineException.tooLarge("One run cannot hold so many keys. Split the work.");
        }
        if (buffer.position() > 0 && buffer.position() + length > heldBytes) {
            flush();
        }
        if (buffer.remaining() < length) {
            int needed = buffer.position() + length;
            buffer = ByteBuffer.allocate(Math.max(needed, Math.min(2 * needed, heldBytes)))
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .put(buffer.flip());
        }
        Extent place = new Extent(number, size, length);
        buffer.put(section, 0, length - KeyObjects.CHECKSUM_BYTES).putInt(objects.checksum(place, section, 0));
        size = Math.addExact(size, length);
        return place;
    }

    /** All of an object that is within the inline limit. */
    byte[] toArray() {
        return Arrays.copyOf(buffer.array(), size);
    }

    /** Makes the object durable. */
    void finish() {
        flush().finish();
    }

    @Override
    public void close() {
        if (upload != null) {
            upload.close();
        }
    }

    private Upload flush() {
        if (upload == null) {
            upload = objects.store().upload(objects.name(number));
        }
        upload.write(buffer.flip());
        buffer.clear();
        return upload;
    }
}
