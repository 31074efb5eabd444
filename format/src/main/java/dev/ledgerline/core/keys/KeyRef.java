package dev.ledgerline.core.keys;

import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The part of a run's reference that leads to its key index. The directory ends the last object. Immutable.
 *
 * @param objects how many are stored; 0 if the index is inline
 * @param bytes the size of them all, or of the inline bytes
 */
@SuppressWarnings("ArrayRecordComponent")
public record KeyRef(int objects, long bytes, int directoryOffset, int directoryLength, byte @Nullable [] inline) {
    private static final int HEADER_BYTES = 3 * Integer.BYTES + Long.BYTES;
    private static final int MAX_OBJECTS = 1 << 20;

    public int serializedBytes() {
        return HEADER_BYTES + (inline == null ? 0 : inline.length);
    }

    public void writeTo(DataOutput out) throws IOException {
        out.writeInt(objects);
        out.writeLong(bytes);
        out.writeInt(directoryOffset);
        out.writeInt(directoryLength);
        if (inline != null) {
            out.write(inline);
        }
    }

    /** Reads a big-endian buffer. Null if no index could have this reference. */
    public static @Nullable KeyRef readFrom(ByteBuffer in) {
        int objects = in.getInt();
        long bytes = in.getLong();
        int offset = in.getInt();
        int length = in.getInt();
        if ((objects | offset | length) < 0
                || objects > MAX_OBJECTS
                || (long) offset + length > bytes
                || (objects == 0 && bytes > in.remaining())) {
            return null;
        }
        byte[] inline = objects == 0 ? new byte[(int) bytes] : null;
        if (inline != null) {
            in.get(inline);
        }
        return new KeyRef(objects, bytes, offset, length, inline);
    }

    Extent directory() {
        return new Extent(Math.max(0, objects - 1), directoryOffset, directoryLength);
    }
}
