package dev.ledgerline.core.run.codec;

import java.util.Arrays;

/** A vector of {@link Kind#DOUBLE}. */
public final class DoubleVector extends Vector {
    private static final double[] NO_VALUES = {};

    public double[] values = NO_VALUES;

    public double[] values() {
        return values;
    }

    public double get(int row) {
        return values[row];
    }

    public void set(int row, double value) {
        markPresent(row);
        values[row] = value;
    }

    @Override
    public Kind kind() {
        return Kind.DOUBLE;
    }

    @Override
    public long retainedBytes() {
        return 64 + values.length * (Double.BYTES + 1L);
    }

    @Override
    public int compare(int row, Vector other, int otherRow) {
        return Double.compare(values[row], ((DoubleVector) other).values[otherRow]);
    }

    @Override
    public String text(int row) {
        return Double.toString(values[row]);
    }

    @Override
    void resize(int capacity) {
        values = Arrays.copyOf(values, capacity);
    }

    @Override
    void copyAllValues(int firstRow, Vector source) {
        System.arraycopy(((DoubleVector) source).values, 0, values, firstRow, source.size);
    }

    @Override
    void copyValue(int row, Vector source, int sourceRow) {
        values[row] = ((DoubleVector) source).values[sourceRow];
    }

    @Override
    public void copyRows(Vector source, int sourceBase, int[] sourceRows, int[] rows, int from, int to) {
        DoubleVector that = (DoubleVector) source;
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
        double lowest = values[lowestRow];
        double highest = lowest;
        for (int i = 1; i < count; i++) {
            double value = values[rows[i]];
            if (Double.compare(value, lowest) < 0) {
                lowest = value;
                lowestRow = rows[i];
            } else if (Double.compare(value, highest) > 0) {
                highest = value;
                highestRow = rows[i];
            }
        }
        return new Extremes(lowestRow, highestRow);
    }
}
