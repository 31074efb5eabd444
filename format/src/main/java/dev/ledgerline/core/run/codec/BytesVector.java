package dev.ledgerline.core.run.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A vector of {@link Kind#BYTES}. Each row is a slice of one array; slices lie in any order and may be shared. */
public final class BytesVector extends Vector {
    private static final byte[] NO_BYTES = {};
    private static final int[] NO_SLICES = {};

    public byte[] data = NO_BYTES;
    public int dataBytes;
    public int[] starts = NO_SLICES;
    public int[] lengths = NO_SLICES;

    public byte[] data() {
        return data;
    }

    public int start(int row) {
        return starts[row];
    }

    public int length(int row) {
        return lengths[row];
    }

    /** A copy of a present value. */
    public byte[] get(int row) {
        return Arrays.copyOfRange(data, starts[row], starts[row] + lengths[row]);
    }

    public void set(int row, byte[] value) {
        set(row, value, 0, value.length);
    }

    public void set(int row, byte[] value, int offset, int length) {
        markPresent(row);
        store(row, value, offset, length);
    }

    /** Gives {@code row} the value of the present {@code earlierRow} without copying it. */
    public void repeat(int row, int earlierRow) {
        markPresent(row);
        starts[row] = starts[earlierRow];
        lengths[row] = lengths[earlierRow];
    }

    public int compare(int row, byte[] value, int offset, int length) {
        return ShortBytes.compare(data, starts[row], lengths[row], value, offset, length);
    }

    @Override
    public int compare(int row, Vector other, int otherRow) {
        BytesVector that = (BytesVector) other;
        return compare(row, that.data, that.starts[otherRow], that.lengths[otherRow]);
    }

    /** In an ascending vector, the first row in {@code [from, to)} that is not below the value, or else {@code to}. */
    public int lowerBound(int from, int to, byte[] value, int offset, int length) {
        return search(from, to, value, offset, length, 0);
    }

    /** The same as {@link #lowerBound}, and faster when the answer is near {@code from}. */
    public int gallop(int from, int to, byte[] value, int offset, int length) {
        int low = from;
        int step = 1;
        while (step < to - low && compare(low + step, value, offset, length) < 0) {
            low += step;
            step *= 4;
        }
        return lowerBound(low, low + Math.min(step, to - low), value, offset, length);
    }

    /** In an ascending vector, the first row in {@code [from, to)} that is above the value, or else {@code to}. */
    public int upperBound(int from, int to, byte[] value, int offset, int length) {
        return search(from, to, value, offset, length, 1);
    }

    private int search(int from, int to, byte[] value, int offset, int length, int leastOrder) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compare(middle, value, offset, length) < leastOrder) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    public void clear() {
        super.clear();
        dataBytes = 0;
    }

    @Override
    public Kind kind() {
        return Kind.BYTES;
    }

    @Override
    public long retainedBytes() {
        return 96L + data.length + starts.length * 9L;
    }

    @Override
    public String text(int row) {
        return new String(data, starts[row], lengths[row], UTF_8);
    }

    @Override
    void resize(int capacity) {
        starts = Arrays.copyOf(starts, capacity);
        lengths = Arrays.copyOf(lengths, capacity);
    }

    @Override
    void copyAllValues(int firstRow, Vector source) {
        BytesVector that = (BytesVector) source;
        int base = append(that.data, 0, that.dataBytes);
        System.arraycopy(that.lengths, 0, lengths, firstRow, that.size);
        for (int row = 0; row < that.size; row++) {
            starts[firstRow + row] = base + that.starts[row];
        }
    }

    @Override
    void copyValue(int row, Vector source, int sourceRow) {
        BytesVector that = (BytesVector) source;
        store(row, that.data, that.starts[sourceRow], that.lengths[sourceRow]);
    }

    /** Takes {@code length} more bytes of {@code data}, which it may replace, and returns where they start. */
    int allocate(int length) {
        int start = dataBytes;
        dataBytes = Math.addExact(start, length);
        if (dataBytes > data.length) {
            data = Arrays.copyOf(data, Math.max(dataBytes + 2 * Long.BYTES, data.length + (data.length >> 1)));
        }
        return start;
    }

    private int append(byte[] value, int offset, int length) {
        int start = allocate(length);
        ShortBytes.append(value, offset, data, start, length);
        return start;
    }

    private void store(int row, byte[] value, int offset, int length) {
        starts[row] = append(value, offset, length);
        lengths[row] = length;
    }

    @Override
    public void copyRows(Vector source, int sourceBase, int[] sourceRows, int[] rows, int from, int to) {
        BytesVector that = (BytesVector) source;
        long wantedBytes = 0;
        for (int i = from; i < to; i++) {
            int sourceRow = sourceRows[i] - sourceBase;
            wantedBytes += that.present[sourceRow] ? that.lengths[sourceRow] : 0;
        }
        // One copy of all the text is far cheaper than one for each value, if little of it is wasted.
        boolean takesAll = that.dataBytes <= wantedBytes + wantedBytes / 4;
        int base = takesAll ? append(that.data, 0, that.dataBytes) : 0;
        for (int i = from; i < to; i++) {
            int row = rows[i];
            int sourceRow = sourceRows[i] - sourceBase;
            int start = that.starts[sourceRow];
            present[row] = that.present[sourceRow];
            lengths[row] = that.lengths[sourceRow];
            starts[row] = takesAll || !present[row] ? base + start : append(that.data, start, lengths[row]);
        }
    }

    /** Compares the eight bytes after what all values share, and whole values only where those decide nothing. */
    @Override
    public Extremes extremes(int[] rows, int count) {
        return extremes(rows, count, sharedPrefix(rows, count));
    }

    Extremes extremes(int[] rows, int count, int shared) {
        int lowest = rows[0];
        int highest = lowest;
        long lowestHead = head(lowest, shared);
        long highestHead = lowestHead;
        for (int i = 1; i < count; i++) {
            int row = rows[i];
            long head = head(row, shared);
            if (head <= lowestHead && (head < lowestHead || isBelow(row, lowest))) {
                lowest = row;
                lowestHead = head;
            }
            if (head >= highestHead && (head > highestHead || isBelow(highest, row))) {
                highest = row;
                highestHead = head;
            }
        }
        return new Extremes(lowest, highest);
    }

    /** Rows that were decoded from a dictionary share slices, which then need no comparing. */
    private boolean isBelow(int row, int other) {
        return starts[row] == starts[other] ? lengths[row] < lengths[other] : compare(row, this, other) < 0;
    }

    /** The length of the start that the present {@code rows[0, count)} have in common. */
    int sharedPrefix(int[] rows, int count) {
        int shortest = Integer.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            shortest = Math.min(shortest, lengths[rows[i]]);
        }
        for (int at = 0; at < shortest; at += Long.BYTES) {
            long first = ShortBytes.word(data, starts[rows[0]] + at);
            long differences = 0;
            for (int i = 1; i < count && (byte) differences == 0; i++) {
                differences |= ShortBytes.word(data, starts[rows[i]] + at) ^ first;
            }
            if (differences != 0) {
                return Math.min(shortest, at + Long.numberOfTrailingZeros(differences) / Byte.SIZE);
            }
        }
        return shortest;
    }

    private long head(int row, int skippedBytes) {
        return ShortBytes.head(data, starts[row] + skippedBytes, lengths[row] - skippedBytes);
    }
}
