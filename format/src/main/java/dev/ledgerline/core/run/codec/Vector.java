package dev.ledgerline.core.run.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A growable column of values, any of which may be missing. Rows from {@link #size()} on are missing too, so setting a
 * row needs no call for the rows that were skipped.
 *
 * <p>The arrays are exposed for hot loops. They are valid below {@code size()}, until the next change, and hold
 * anything at all for a missing row. Threads may share a vector only while none changes it.
 */
public abstract sealed class Vector permits LongVector, DoubleVector, Int128Vector, BytesVector {
    private static final boolean[] NO_ROWS = {};

    public boolean[] present = NO_ROWS;
    public int size;

    public record Extremes(int lowestRow, int highestRow) {}

    public abstract Kind kind();

    /** The heap held, spare capacity included. */
    public abstract long retainedBytes();

    /** Orders two present values; {@code other} is of the same kind. */
    public abstract int compare(int row, Vector other, int otherRow);

    /** A present value in readable form. */
    public abstract String text(int row);

    abstract void resize(int capacity);

    /** Copies the value alone, into a row that exists. */
    abstract void copyValue(int row, Vector source, int sourceRow);

    abstract void copyAllValues(int firstRow, Vector source);

    /** Lists and counts the present rows among {@code order[from, to)}, or {@code [from, to)} without an order. */
    public final int listPresent(int @Nullable [] order, int from, int to, int[] into) {
        boolean[] flags = present;
        int count = 0;
        if (order == null) {
            for (int row = from, end = Math.min(to, size); row < end; row++) {
                into[count] = row;
                count += flags[row] ? 1 : 0;
            }
        } else {
            for (int i = from, end = size; i < to; i++) {
                into[count] = order[i];
                count += order[i] < end && flags[order[i]] ? 1 : 0;
            }
        }
        return count;
    }

    /** Which of the present {@code rows[0, count)} hold the lowest value and the highest. */
    public Extremes extremes(int[] rows, int count) {
        int lowest = rows[0];
        int highest = lowest;
        for (int i = 1; i < count; i++) {
            lowest = compare(rows[i], this, lowest) < 0 ? rows[i] : lowest;
            highest = compare(rows[i], this, highest) > 0 ? rows[i] : highest;
        }
        return new Extremes(lowest, highest);
    }

    /** Copies {@code source}'s row {@code sourceRows[i] - sourceBase} to the existing {@code rows[i]}, for each i. */
    public abstract void copyRows(Vector source, int sourceBase, int[] sourceRows, int[] rows, int from, int to);

    public final int size() {
        return size;
    }

    public final boolean[] present() {
        return present;
    }

    public final boolean isPresent(int row) {
        return row < size && present[row];
    }

    public final void setMissing(int row) {
        extendTo(row + 1);
        present[row] = false;
    }

    /** Copies one row, present or not, from a vector of the same kind. */
    public final void copy(int row, Vector source, int sourceRow) {
        extendTo(row + 1);
        present[row] = source.isPresent(sourceRow);
        if (present[row]) {
            copyValue(row, source, sourceRow);
        }
    }

    /** Copies every row of a vector of the same kind, to the rows from {@code firstRow} on. */
    public final void copyAll(int firstRow, Vector source) {
        if (source.size > 0) {
            extendTo(firstRow + source.size);
            System.arraycopy(source.present, 0, present, firstRow, source.size);
            copyAllValues(firstRow, source);
        }
    }

    /** Forgets every row and keeps the memory. */
    public void clear() {
        size = 0;
    }

    /** Adds missing rows until there are at least {@code rows}. */
    public final void extendTo(int rows) {
        if (rows > size) {
            ensureCapacity(rows);
            Arrays.fill(present, size, rows, false);
            size = rows;
        }
    }

    /** Makes room for {@code rows}, exactly so if that is far more than there is. */
    public final void ensureCapacity(int rows) {
        if (rows > present.length) {
            int capacity = present.length == 0 ? rows : Math.max(rows, 16 + present.length + (present.length >> 1));
            present = Arrays.copyOf(present, capacity);
            resize(capacity);
        }
    }

    /** Marks a row present. Call it before taking hold of a value array, which it may replace. */
    final void markPresent(int row) {
        if (row == size && row < present.length) {
            size++;
        } else {
            extendTo(row + 1);
        }
        present[row] = true;
    }
}
