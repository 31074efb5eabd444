package dev.ledgerline.core.run.codec;

import static dev.ledgerline.core.run.codec.Checks.check;

import java.util.Arrays;

/** Reads what {@link VectorEncoder} writes. Reusable, not thread-safe. */
public final class VectorDecoder {
    private static final int ROWS_PER_GAP = 32;

    private final LongScratch numbers = new LongScratch();
    private final BytesDecoder strings = new BytesDecoder();

    // Only present values are stored. These count them: in all, and before each end of the wanted rows.
    private int stored;
    private int storedFrom;
    private int storedTo;

    /** The missing rows, if they are few. */
    private int[] gaps = {};

    public Vector readAll(ByteSource in, Kind kind, int rows) {
        Vector vector = kind.newVector();
        read(in, rows, 0, rows, vector);
        return vector;
    }

    /** Passes a vector of {@code rows}, and makes {@code into} hold just those in {@code [from, to)}. */
    public void read(ByteSource in, int rows, int from, int to, Vector into) {
        into.clear();
        into.extendTo(to - from);
        if (!readPresence(in, rows, from, to, into.present)) {
            return;
        }
        switch (into.kind()) {
            case LONG -> readLongs(in, into, ((LongVector) into).values);
            case DOUBLE -> readDoubles(in, (DoubleVector) into);
            case INT128 -> {
                readLongs(in, into, ((Int128Vector) into).highs);
                readLongs(in, into, ((Int128Vector) into).lows);
            }
            case BYTES -> readBytes(in, (BytesVector) into);
        }
    }

    private boolean readPresence(ByteSource in, int rows, int from, int to, boolean[] present) {
        int presence = in.readByte();
        check(presence <= VectorEncoder.NONE_PRESENT, "a block starts with an unknown tag");
        if (presence == VectorEncoder.ALL_PRESENT) {
            Arrays.fill(present, 0, to - from, true);
            stored = rows;
            storedFrom = from;
            storedTo = to;
        } else if (presence == VectorEncoder.SOME_PRESENT) {
            int bitmap = in.skip(RunFormat.groups(rows, Byte.SIZE));
            stored = presentBefore(rows, in.bytes, bitmap);
            storedFrom = presentBefore(from, in.bytes, bitmap);
            storedTo = presentBefore(to, in.bytes, bitmap);
            expand(in.bytes, bitmap, from, to, present);
        }
        return presence != VectorEncoder.NONE_PRESENT;
    }

    private void expand(byte[] bytes, int bitmap, int from, int to, boolean[] present) {
        if (!hasFewGaps(to - from)) {
            for (int row = from; row < to; row++) {
                present[row - from] = (bytes[bitmap + (row >>> 3)] >>> (row & 7) & 1) != 0;
            }
            return;
        }
        Arrays.fill(present, 0, to - from, true);
        int missing = to - from - (storedTo - storedFrom);
        gaps = gaps.length < missing ? new int[2 * missing] : gaps;
        int found = 0;
        for (int word = from / Long.SIZE; found < missing; word++) {
            long absent = ~LittleEndian.getLong(bytes, bitmap + word * Long.BYTES);
            for (; absent != 0 && found < missing; absent &= absent - 1) {
                int row = word * Long.SIZE + Long.numberOfTrailingZeros(absent) - from;
                if (row >= 0) {
                    present[row] = false;
                    gaps[found++] = row;
                }
            }
        }
    }

    /** Then it is faster to go from one missing row to the next than through all rows. */
    private boolean hasFewGaps(int rows) {
        return rows - (storedTo - storedFrom) <= rows / ROWS_PER_GAP;
    }

    private static int presentBefore(int row, byte[] bytes, int bitmap) {
        int count = 0;
        int words = row / Long.SIZE;
        for (int word = 0; word < words; word++) {
            count += Long.bitCount(LittleEndian.getLong(bytes, bitmap + word * Long.BYTES));
        }
        long last = LittleEndian.getLong(bytes, bitmap + words * Long.BYTES);
        return count + Long.bitCount(last & ((1L << row % Long.SIZE) - 1));
    }

    private void readLongs(ByteSource in, Vector into, long[] values) {
        BitPacking.read(in, stored, storedFrom, storedTo, values);
        spread(values, into);
    }

    private void readDoubles(ByteSource in, DoubleVector into) {
        long[] bits = numbers.of(into.size);
        DoubleCodec.readBits(in, stored, storedFrom, storedTo, bits);
        spread(bits, into);
        double[] values = into.values;
        for (int row = 0, rows = into.size; row < rows; row++) {
            values[row] = Double.longBitsToDouble(bits[row]);
        }
    }

    private void readBytes(ByteSource in, BytesVector into) {
        long[] slices = numbers.of(into.size);
        strings.read(in, stored, storedFrom, storedTo, into, slices);
        spread(slices, into);
        for (int row = 0, rows = into.size; row < rows; row++) {
            into.starts[row] = (int) (slices[row] >>> Integer.SIZE);
            into.lengths[row] = (int) slices[row];
        }
    }

    /** Moves the values at the front of the array to the rows that are present, and zeroes the others. */
    private void spread(long[] values, Vector into) {
        int left = storedTo - storedFrom;
        if (hasFewGaps(into.size)) {
            for (int gap = into.size - left - 1, end = into.size; gap >= 0; end = gaps[gap--]) {
                System.arraycopy(values, gaps[gap] - gap, values, gaps[gap] + 1, end - gaps[gap] - 1);
                values[gaps[gap]] = 0;
            }
            return;
        }
        boolean[] present = into.present;
        for (int row = into.size - 1; row >= left; row--) {
            int bit = present[row] ? 1 : 0;
            left -= bit;
            values[row] = values[left] & -bit;
        }
    }
}
