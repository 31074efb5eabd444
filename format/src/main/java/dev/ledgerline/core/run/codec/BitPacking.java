package dev.ledgerline.core.run.codec;

import java.util.Arrays;

/** Sequences of numbers, each stored as {@code (value - base) / step} in as few bits as the largest needs. */
public final class BitPacking {
    /** A wider value could straddle nine bytes, so it takes a whole word and one load always suffices. */
    static final int WIDEST_PACKED = 56;

    static final int HAS_STEP = 0x80;

    private static final int POSITION_BITS = 6;
    private static final int FEW = 1 << POSITION_BITS;

    private BitPacking() {}

    /** Writes {@code values[0, count)}, and returns the positions of the lowest and the highest. */
    public static Vector.Extremes write(long[] values, int count, ByteSink out) {
        Vector.Extremes extremes = count > 0 && count <= FEW ? extremesOfFew(values, count) : extremes(values, count);
        long base = count == 0 ? 0 : values[extremes.lowestRow()];
        long range = count == 0 ? 0 : values[extremes.highestRow()] - base;
        Step step = Step.common(values, count, base, range);
        int width = Long.SIZE - Long.numberOfLeadingZeros(step.divide(range));
        width = width > WIDEST_PACKED ? Long.SIZE : width;
        out.writeByte(step.size() == 1 ? width : width | HAS_STEP);
        out.writeZigzag(base);
        if (step.size() != 1) {
            out.writeVarint(step.size());
        }
        int length = (int) packedBytes(count, width);
        out.reserve(length + Long.BYTES);
        if (width > 0) {
            pack(values, count, base, step, width, out);
        }
        out.size += length;
        return extremes;
    }

    /** Among few values a new extreme is common, so this takes no branch: each value carries its position along. */
    private static Vector.Extremes extremesOfFew(long[] values, int count) {
        if (Arrays.equals(values, 0, count - 1, values, 1, count)) {
            return new Vector.Extremes(0, 0);
        }
        long first = values[0];
        long lowest = 0;
        long highest = 0;
        long usedBits = 0;
        for (int i = 0; i < count; i++) {
            long value = values[i];
            usedBits |= value ^ value >> 63;
            long key = (value - first) << POSITION_BITS | i;
            lowest += (key - lowest) & (key - lowest) >> 63;
            highest -= (highest - key) & (highest - key) >> 63;
        }
        boolean fits = Long.numberOfLeadingZeros(usedBits) > POSITION_BITS + 2;
        return fits ? new Vector.Extremes((int) lowest & FEW - 1, (int) highest & FEW - 1) : extremes(values, count);
    }

    private static Vector.Extremes extremes(long[] values, int count) {
        int lowestAt = 0;
        int highestAt = 0;
        long lowest = count == 0 ? 0 : values[0];
        long highest = lowest;
        for (int i = 1; i < count; i++) {
            long value = values[i];
            if (value < lowest) {
                lowest = value;
                lowestAt = i;
            } else if (value > highest) {
                highest = value;
                highestAt = i;
            }
        }
        return new Vector.Extremes(lowestAt, highestAt);
    }

    /** Stores a word only when it is full. */
    private static void pack(long[] values, int count, long base, Step step, int width, ByteSink out) {
        byte[] bytes = out.bytes;
        int at = out.size;
        long inverse = step.inverse();
        int shift = step.shift();
        long pending = 0;
        int pendingBits = 0;
        for (int i = 0; i < count; i++) {
            long x = ((values[i] - base) >>> shift) * inverse;
            pending |= x << pendingBits;
            pendingBits += width;
            if (pendingBits >= Long.SIZE) {
                LittleEndian.putLong(bytes, at, pending);
                at += Long.BYTES;
                pendingBits -= Long.SIZE;
                // In two steps, because a shift by 64 shifts nothing.
                pending = x >>> 1 >>> (width - pendingBits - 1);
            }
        }
        LittleEndian.putLong(bytes, at, pending);
    }

    /** Passes a sequence of {@code count} values, and puts those in {@code [from, to)} at the front of {@code into}. */
    public static void read(ByteSource in, int count, int from, int to, long[] into) {
        PackedNumbers.readFrom(in, count).unpack(from, to, into);
    }

    static long packedBytes(int count, int width) {
        return ((long) count * width + 7) >>> 3;
    }
}
