package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.Intervals;
import dev.ledgerline.core.interval.PackedLongs;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A node of an index: intervals, each with a target. In a leaf the targets are rows; above, they are the addresses of
 * pages and the intervals are their hulls.
 *
 * <pre>
 * int32   CRC32C of the rest, xor the index's seal and the page's offset
 * int16   count
 * ...     targets, packed
 * ...     intervals
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // Pages lie in buffers that were allocated whole.
final class Page {
    static final int MOST_ENTRIES = 128;

    private static final int LENGTH_BITS = 24;

    final Intervals intervals;
    final long[] targets = new long[MOST_ENTRIES];

    Page(Intervals intervals) {
        this.intervals = intervals;
    }

    static long offsetOf(long address) {
        return address >>> LENGTH_BITS;
    }

    static int lengthOf(long address) {
        return (int) (address & ((1 << LENGTH_BITS) - 1));
    }

    int size() {
        return intervals.size();
    }

    int mostEncodedBytes() {
        return Integer.BYTES + Short.BYTES + PackedLongs.mostBytes(size()) + intervals.mostEncodedBytes();
    }

    /** Returns the page's address, given that it will lie at {@code offset} in its file. */
    long writeTo(ByteBuffer out, long offset, int seal) {
        int start = out.position();
        out.putInt(0).putShort((short) size());
        PackedLongs.write(targets, size(), out);
        intervals.writeTo(out);
        long address = offset << LENGTH_BITS | (out.position() - start);
        out.putInt(start, checksum(out.array(), start, address, seal));
        return address;
    }

    /** Returns false, and reads nothing, if the bytes at {@code start} are not the page that was written there. */
    boolean readFrom(ByteBuffer in, int start, long address, int seal) {
        boolean sound = readIntervalsFrom(in, start, address, seal);
        if (sound) {
            readTargetsFrom(in, start);
        }
        return sound;
    }

    /** The same without the targets, which most leaves of a search are never asked for. */
    boolean readIntervalsFrom(ByteBuffer in, int start, long address, int seal) {
        if (lengthOf(address) < Integer.BYTES + Short.BYTES
                || in.getInt(start) != checksum(in.array(), start, address, seal)) {
            return false;
        }
        int count = in.position(start + Integer.BYTES).getShort();
        PackedLongs.skip(in, count);
        intervals.readFrom(in, count);
        return true;
    }

    /** After {@link #readIntervalsFrom} on the same bytes. */
    void readTargetsFrom(ByteBuffer in, int start) {
        PackedLongs.read(in.position(start + Integer.BYTES + Short.BYTES), size(), targets);
    }

    private static int checksum(byte[] bytes, int start, long address, int seal) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, start + Integer.BYTES, lengthOf(address) - Integer.BYTES);
        return (int) crc.getValue() ^ seal ^ (int) offsetOf(address);
    }
}
