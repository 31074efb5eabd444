package dev.ledgerline.core.interval;

import dev.ledgerline.core.run.ShortBytes;
import java.nio.ByteBuffer;

/**
 * Byte intervals in an index's page. Each low is stored without the prefix that all lows share, and each high without
 * what it shares with its low. For one thread.
 *
 * <pre>
 * int32   the prefix's length, then the prefix
 * ...     the length of each end, packed
 * ...     how much each high shares, packed
 * ...     the rest of each end
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // Pages lie in buffers that were allocated whole.
final class ByteIntervalCodec {
    private long[] lengths = {};
    private long[] sharedLengths = {};

    static int mostBytes(int count, int keyBytes) {
        return Integer.BYTES + PackedLongs.mostBytes(2 * count) + PackedLongs.mostBytes(count) + 2 * keyBytes;
    }

    long retainedBytes() {
        return (long) (lengths.length + sharedLengths.length) * Long.BYTES;
    }

    void write(ByteIntervals keys, ByteBuffer out) {
        int count = keys.size;
        makeRoom(count);
        int prefix = count == 0 ? 0 : keys.sharedByEveryOther(0);
        out.putInt(prefix).put(keys.data, 0, prefix);
        for (int i = 0; i < count; i++) {
            lengths[2 * i] = keys.length(2 * i);
            lengths[2 * i + 1] = keys.length(2 * i + 1);
            sharedLengths[i] = keys.sharedBytes(2 * i, 2 * i + 1);
        }
        PackedLongs.write(lengths, 2 * count, out);
        PackedLongs.write(sharedLengths, count, out);
        out.position(writeRests(keys, prefix, out.array(), out.position()));
    }

    private int writeRests(ByteIntervals keys, int prefix, byte[] out, int start) {
        int at = start;
        for (int end = 0; end < 2 * keys.size; end++) {
            int shared = (end & 1) == 0 ? prefix : (int) sharedLengths[end >> 1];
            ShortBytes.append(keys.data, keys.starts[end] + shared, out, at, keys.length(end) - shared);
            at += keys.length(end) - shared;
        }
        return at;
    }

    void read(ByteBuffer in, int count, ByteIntervals keys) {
        makeRoom(count);
        int prefix = in.getInt();
        int prefixStart = in.position();
        PackedLongs.read(in.position(prefixStart + prefix), 2 * count, lengths);
        PackedLongs.read(in, count, sharedLengths);
        // The last high may be shorter than the prefix, which is copied whole.
        keys.layOut(lengths, count, prefix);
        in.position(readRests(in.array(), prefixStart, prefix, in.position(), keys));
    }

    private int readRests(byte[] in, int prefixStart, int prefix, int start, ByteIntervals keys) {
        byte[] data = keys.data;
        int[] starts = keys.starts;
        int from = start;
        for (int low = 0; low < 2 * keys.size; low += 2) {
            int shared = (int) sharedLengths[low >> 1];
            int highRest = from + keys.length(low) - prefix;
            ShortBytes.append(in, prefixStart, data, starts[low], prefix);
            ShortBytes.append(in, from, data, starts[low] + prefix, highRest - from);
            // From the page again: reading back what has just been written in pieces would stall the processor.
            ShortBytes.append(in, prefixStart, data, starts[low + 1], prefix);
            ShortBytes.append(in, from, data, starts[low + 1] + prefix, Math.max(0, shared - prefix));
            ShortBytes.append(in, highRest, data, starts[low + 1] + shared, keys.length(low + 1) - shared);
            from = highRest + keys.length(low + 1) - shared;
        }
        return from;
    }

    private void makeRoom(int count) {
        if (count > sharedLengths.length) {
            lengths = new long[2 * count];
            sharedLengths = new long[count];
        }
    }
}
