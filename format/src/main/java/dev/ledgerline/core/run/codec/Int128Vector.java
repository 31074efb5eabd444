package dev.ledgerline.core.run.codec;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A vector of {@link Kind#INT128}, in two's complement: a signed high half and an unsigned low half. */
public final class Int128Vector extends Vector {
    private static final long[] NO_VALUES = {};

    long[] highs = NO_VALUES;
    long[] lows = NO_VALUES;

    public long[] highs() {
        return highs;
    }

    public long[] lows() {
        return lows;
    }

    public BigInteger get(int row) {
        return new BigInteger(
                ByteBuffer.allocate(16).putLong(highs[row]).putLong(lows[row]).array());
    }

    public void set(int row, long high, long low) {
        markPresent(row);
        highs[row] = high;
        lows[row] = low;
    }

    /** Throws {@link ArithmeticException} if the value does not fit. */
    public void set(int row, BigInteger value) {
        set(row, value.shiftRight(Long.SIZE).longValueExact(), value.longValue());
    }

    public static int compare(long high, long low, long otherHigh, long otherLow) {
        return high != otherHigh ? Long.compare(high, otherHigh) : Long.compareUnsigned(low, otherLow);
    }

    @Override
    public int compare(int row, Vector other, int otherRow) {
        Int128Vector that = (Int128Vector) other;
        return compare(highs[row], lows[row], that.highs[otherRow], that.lows[otherRow]);
    }

    @Override
    public Kind kind() {
        return Kind.INT128;
    }

    @Override
    public long retainedBytes() {
        return 80 + highs.length * 17L;
    }

    @Override
    public String text(int row) {
        return get(row).toString();
    }

    @Override
    void resize(int capacity) {
        highs = Arrays.copyOf(highs, capacity);
        lows = Arrays.copyOf(lows, capacity);
    }

    @Override
    void copyAllValues(int firstRow, Vector source) {
        System.arraycopy(((Int128Vector) source).highs, 0, highs, firstRow, source.size);
        System.arraycopy(((Int128Vector) source).lows, 0, lows, firstRow, source.size);
    }

    @Override
    void copyValue(int row, Vector source, int sourceRow) {
        Int128Vector that = (Int128Vector) source;
        highs[row] = that.highs[sourceRow];
        lows[row] = that.lows[sourceRow];
    }

    @Override
    public void copyRows(Vector source, int sourceBase, int[] sourceRows, int[] rows, int from, int to) {
        Int128Vector that = (Int128Vector) source;
        for (int i = from; i < to; i++) {
            int row = rows[i];
            int sourceRow = sourceRows[i] - sourceBase;
            present[row] = that.present[sourceRow];
            highs[row] = that.highs[sourceRow];
            lows[row] = that.lows[sourceRow];
        }
    }
}
