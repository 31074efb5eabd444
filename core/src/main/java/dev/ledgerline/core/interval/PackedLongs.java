package dev.ledgerline.core.interval;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Numbers stored as their least, a width, and each one's distance from the least in that many whole bytes. Both
 * directions move eight bytes at a time, so the buffer's array needs {@link #SLACK_BYTES} after the last number.
 */
@SuppressWarnings("ByteBufferBackingArray") // Pages lie in buffers that were allocated whole.
public final class PackedLongs {
    public static final int SLACK_BYTES = Long.BYTES;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private PackedLongs() {}

    public static int mostBytes(int count) {
        return Long.BYTES + 1 + count * Long.BYTES + SLACK_BYTES;
    }

    public static void write(long[] values, int count, ByteBuffer out) {
        long least = count == 0 ? 0 : values[0];
        long greatest = least;
        for (int i = 1; i < count; i++) {
            least = Math.min(least, values[i]);
            greatest = Math.max(greatest, values[i]);
        }
        int width = (Long.SIZE - Long.numberOfLeadingZeros(greatest - least) + Byte.SIZE - 1) / Byte.SIZE;
        byte[] bytes = out.putLong(least).put((byte) width).array();
        int start = out.position();
        for (int i = 0; i < count; i++) {
            WORD.set(bytes, start + i * width, values[i] - least);
        }
        out.position(start + count * width);
    }

    public static void skip(ByteBuffer in, int count) {
        int width = in.get(in.position() + Long.BYTES);
        in.position(in.position() + Long.BYTES + 1 + count * width);
    }

    public static void read(ByteBuffer in, int count, long[] into) {
        long least = in.getLong();
        int width = in.get();
        long mask = width == Long.BYTES ? -1 : (1L << (width * Byte.SIZE)) - 1;
        byte[] bytes = in.array();
        int start = in.position();
        for (int i = 0; i < count; i++) {
            into[i] = least + ((long) WORD.get(bytes, start + i * width) & mask);
        }
        in.position(start + count * width);
    }
}
