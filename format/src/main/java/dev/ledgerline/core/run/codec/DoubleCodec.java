package dev.ledgerline.core.run.codec;

import static dev.ledgerline.core.run.codec.Checks.check;

import org.jspecify.annotations.Nullable;

/**
 * Doubles, bit for bit. Most began as short decimals, so they are stored as scaled whole numbers, and the few that are
 * not (NaN, -0.0) as exceptions. Not thread-safe.
 */
final class DoubleCodec {
    private static final double[] POWERS = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10};
    private static final int UNSCALED = 0xFF;
    private static final int SAMPLES = 32;
    private static final int TILE_SAMPLES = 12;
    private static final int EXCEPTION_BYTES = Integer.BYTES + Long.BYTES;
    /** With more exceptions than this allows, the plain bits are about as short. */
    private static final int VALUES_PER_EXCEPTION = 4;

    /** No double is this whole number, and none too large for a long is cast to it, so no value scales to it. */
    private static final long EXCEPTION = Long.MAX_VALUE - 1;

    private final LongScratch numbers = new LongScratch();

    /** Returns the positions in {@code rows} of the lowest value and the highest, if the stored numbers order alike. */
    Vector.@Nullable Extremes write(double[] values, int[] rows, int count, ByteSink out) {
        long[] stored = numbers.of(count);
        int digits = sampleDigits(values, rows, count);
        int exceptions = scaleAll(values, rows, count, POWERS[digits], stored);
        if (exceptions > count / VALUES_PER_EXCEPTION) {
            for (int i = 0; i < count; i++) {
                stored[i] = Double.doubleToRawLongBits(values[rows[i]]);
            }
            out.writeByte(UNSCALED);
        } else {
            out.writeByte(digits);
            out.writeVarint(exceptions);
            writeExceptions(values, rows, exceptions, stored, out);
        }
        Vector.Extremes extremes = BitPacking.write(stored, count, out);
        return exceptions == 0 ? extremes : null;
    }

    /** Counts the exceptions, and gives up once they are too many. */
    private static int scaleAll(double[] values, int[] rows, int count, double power, long[] scaled) {
        int exceptions = 0;
        for (int i = 0; i < count; i++) {
            double value = values[rows[i]];
            scaled[i] = scale(value, power);
            if (!restores(scaled[i], power, value)) {
                scaled[i] = EXCEPTION;
                if (++exceptions > count / VALUES_PER_EXCEPTION) {
                    break;
                }
            }
        }
        return exceptions;
    }

    private static void writeExceptions(double[] values, int[] rows, int exceptions, long[] scaled, ByteSink out) {
        int ordinary = 0;
        while (scaled[ordinary] == EXCEPTION) {
            ordinary++;
        }
        for (int i = 0, left = exceptions; left > 0; i++) {
            if (scaled[i] == EXCEPTION) {
                // An ordinary value stands in, so that the exception does not widen the others.
                scaled[i] = scaled[ordinary];
                out.writeInt(i);
                out.writeLong(Double.doubleToRawLongBits(values[rows[i]]));
                left--;
            }
        }
    }

    private static int sampleDigits(double[] values, int[] rows, int count) {
        int most = 0;
        for (int i = 0; i < count; i += 1 + count / (count <= RunFormat.TILE_ROWS ? TILE_SAMPLES : SAMPLES)) {
            int digits = most;
            while (digits < POWERS.length && !survives(values[rows[i]], POWERS[digits])) {
                digits++;
            }
            most = digits < POWERS.length ? digits : most;
        }
        return most;
    }

    private static long scale(double value, double power) {
        return (long) Math.rint(value * power);
    }

    private static boolean survives(double value, double power) {
        return restores(scale(value, power), power, value);
    }

    private static boolean restores(long scaled, double power, double value) {
        return Double.doubleToRawLongBits(scaled / power) == Double.doubleToRawLongBits(value);
    }

    /** Like {@link #readBits}, for the ascending {@code positions[0, wanted)}. The array has room for their span. */
    static void pickBits(ByteSource in, int count, int[] positions, int wanted, long[] into) {
        readBits(in, count, positions[0], positions[wanted - 1] + 1, into);
        LongScratch.keep(into, positions, wanted);
    }

    /** Passes {@code count} values, and puts the bits of those in {@code [from, to)} at the front of {@code into}. */
    static void readBits(ByteSource in, int count, int from, int to, long[] into) {
        int digits = in.readByte();
        if (digits == UNSCALED) {
            BitPacking.read(in, count, from, to, into);
            return;
        }
        check(digits < POWERS.length, "doubles have an impossible scale");
        int exceptions = in.readCount(count);
        int exception = in.skip((long) exceptions * EXCEPTION_BYTES);
        BitPacking.read(in, count, from, to, into);
        double power = POWERS[digits];
        for (int i = 0; i < to - from; i++) {
            into[i] = Double.doubleToRawLongBits(into[i] / power);
        }
        for (int i = 0; i < exceptions; i++, exception += EXCEPTION_BYTES) {
            int position = LittleEndian.getInt(in.bytes, exception);
            if (position >= from && position < to) {
                into[position - from] = LittleEndian.getLong(in.bytes, exception + Integer.BYTES);
            }
        }
    }
}
