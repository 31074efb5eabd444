package dev.ledgerline.core.run.codec;

import java.util.Arrays;

/** A vector of {@link Kind#LONG}. */
public final class LongVector extends Vector {
    private static final long[] NO_VALUES = {};

    public long[] values = NO_VALUES;

    public long[] values() {
        return values;
    }

    public long get(int row) {
        return values[row];
    }

    public void set(int row, long value) {
        markPresent(row);
        values[row] = value;
    }

    @Override
    public Kind kind() {
        return Kind.LONG;
    }

    @Override
    public long retainedBytes() {
        return 64 + values.length * (Long.BYTES + 1L);
    }

    @Override
    public int compare(int row, Vector other, int otherRow) {
        return Long.compare(values[row], ((LongVector) other).values[otherRow]);
    }

    @Override
    public String text(int row) {
        return Long.toString(values[row]);
    }

    @Override
    void resize(int capacity) {
        values = Arrays.copyOf(values, capacity);
    }

    @Override
    void copyAllValues(int firstRow, Vector source) {
        System.arraycopy(((LongVector) source).values, 0, values, firstRow, source.size);
    }

    @Override
    void copyValue(int row, Vector source, int sourceRow) {
        values[row] = ((LongVector) source).values[sourceRow];
    }

    @Override
    public void copyRows(Vector source, int sourceBase, int[] sourceRows, int[] rows, int from, int to) {
        LongVector that = (LongVector) source;
        for (int i = from; i < to; i++) {
            int row = rows[i];
            int sourceRow = sourceRows[i] - sourceBase;
            present[row] = that.present[sourceRow];
            values[row] = that.values[sourceRow];
        }
    }

    @Override
    public Extremes extremes(int[] rows, int count) {
        int lowestRow = rows[0];
        int highestRow = lowestRow;
        long lowest = values[lowestRow];
        long highest = lowest;
        for (int i = 1; i < count; i++) {
            long value = values[rows[i]];
            if (value < lowest) {
                lowest = value;
                lowestRow = rows[i];
            } else if (value > highest) {
                highest = value;
                highestRow = rows[i];
            }
        }
        return new Extremes(lowestRow, highestRow);
    }
}
