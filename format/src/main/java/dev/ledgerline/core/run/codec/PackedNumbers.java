package dev.ledgerline.core.run.codec;

import static dev.ledgerline.core.run.codec.Checks.check;

import java.util.Arrays;

/** A sequence that {@link BitPacking} wrote, where it lies: each value is {@code base + step * x}. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record PackedNumbers(byte[] bytes, int start, int width, long base, long step) {
    /** Passes a sequence of {@code count} values. */
    public static PackedNumbers readFrom(ByteSource in, int count) {
        int header = in.readByte();
        int width = header & ~BitPacking.HAS_STEP;
        check(width <= BitPacking.WIDEST_PACKED || width == Long.SIZE, "numbers have an impossible width");
        long base = in.readZigzag();
        long step = header == width ? 1 : in.readVarint();
        return new PackedNumbers(in.bytes, in.skip(BitPacking.packedBytes(count, width)), width, base, step);
    }

    public long get(int position) {
        int bit = position * width;
        return base + step * (LittleEndian.getLong(bytes, start + (bit >>> 3)) >>> (bit & 7) & mask());
    }

    /** Puts the values {@code [from, to)} at the front of {@code into}. */
    public void unpack(int from, int to, long[] into) {
        unpack(from, to, into, 0);
    }

    public void unpack(int from, int to, long[] into, int at) {
        if (width == 0) {
            Arrays.fill(into, at, at + to - from, base);
            return;
        }
        long mask = mask();
        int bit = from * width;
        for (int i = at, end = at + to - from; i < end; i++, bit += width) {
            into[i] = base + step * (LittleEndian.getLong(bytes, start + (bit >>> 3)) >>> (bit & 7) & mask);
        }
    }

    /**
     * False only if no position has a low of at most {@code ceiling} and a high of at least {@code floor}. The limits
     * are turned into packed form, so that no value has to be turned out of it.
     */
    public static boolean mayOverlap(PackedNumbers lows, PackedNumbers highs, int count, long floor, long ceiling) {
        if (!lows.isComparable() || !highs.isComparable()) {
            return true;
        }
        long most = lows.greatestUpTo(ceiling);
        long least = floor == Long.MIN_VALUE ? 0 : highs.greatestUpTo(floor - 1) + 1;
        for (int first = 0; first < Math.min(count, Byte.SIZE); first++) {
            if (anyEighthOverlaps(lows, highs, first, RunFormat.groups(count - first, Byte.SIZE), least, most)) {
                return true;
            }
        }
        return false;
    }

    /** Every eighth value starts at the same bit of a byte, so the loop has no shift to work out. */
    private static boolean anyEighthOverlaps(
            PackedNumbers lows, PackedNumbers highs, int first, int count, long least, long most) {
        int lowShift = (first * lows.width) & 7;
        int highShift = (first * highs.width) & 7;
        long lowMask = lows.mask() << lowShift;
        long highMask = highs.mask() << highShift;
        long mostLow = most << lowShift;
        long belowHigh = (least - 1) << highShift;
        int low = lows.start + ((first * lows.width) >>> 3);
        int high = highs.start + ((first * highs.width) >>> 3);
        for (int i = 0; i < count; i++, low += lows.width, high += highs.width) {
            long slackOfLow = mostLow - (LittleEndian.getLong(lows.bytes, low) & lowMask);
            long lackOfHigh = belowHigh - (LittleEndian.getLong(highs.bytes, high) & highMask);
            if ((~slackOfLow & lackOfHigh) < 0) {
                return true;
            }
        }
        return false;
    }

    /** Shifted by up to seven bits, two packed values must still have a difference that cannot overflow. */
    private boolean isComparable() {
        return width < BitPacking.WIDEST_PACKED && step != 0;
    }

    /** The greatest x whose value is at most {@code limit}, or -1. */
    private long greatestUpTo(long limit) {
        if (limit < base) {
            return -1;
        }
        long x = Long.divideUnsigned(limit - base, step);
        return x < 0 ? mask() : Math.min(x, mask());
    }

    private long mask() {
        return width == Long.SIZE ? -1 : (1L << width) - 1;
    }
}
