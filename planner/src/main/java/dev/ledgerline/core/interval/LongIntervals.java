package dev.ledgerline.core.interval;

import dev.ledgerline.core.condition.SortKeys;
import dev.ledgerline.core.run.codec.BitPacking;
import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.DoubleVector;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.Vector;
import java.util.Arrays;

/** Intervals of 64-bit keys. The least and the greatest {@code long} stand for open ends. */
final class LongIntervals extends Intervals {
    private static final int BYTES_EACH = 2 * Long.BYTES;
    private static final boolean[] ALL_PRESENT = new boolean[FacetReader.MOST_BLOCK_ROWS];

    static {
        Arrays.fill(ALL_PRESENT, true);
    }

    long[] lows = {};
    long[] highs = {};

    @Override
    public long retainedBytes() {
        return 64 + (long) lows.length * BYTES_EACH;
    }

    @Override
    void addRows(Vector lowValues, Vector highValues, int count, Coverage coverage) {
        makeRoom(count);
        copyKeys(lowValues, count, lows, Long.MIN_VALUE);
        copyKeys(highValues, count, highs, Long.MAX_VALUE);
        if (coverage != Coverage.EXACT) {
            for (int i = size; i < size + count; i++) {
                highs[i] = coverage.widen(highs[i]);
            }
        }
        size += count;
    }

    private void copyKeys(Vector values, int count, long[] keys, long open) {
        int held = Math.min(count, values.size());
        if (values instanceof DoubleVector doubles) {
            double[] numbers = doubles.values();
            for (int i = 0; i < held; i++) {
                keys[size + i] = SortKeys.ordinal(numbers[i]);
            }
        } else {
            System.arraycopy(((LongVector) values).values(), 0, keys, size, held);
        }
        Arrays.fill(keys, size + held, size + count, open);
        // Missing values are rare, and mismatch finds them with vector instructions.
        for (int i = 0; i < held; ) {
            int length = Math.min(held - i, ALL_PRESENT.length);
            int distance = Arrays.mismatch(values.present(), i, i + length, ALL_PRESENT, 0, length);
            if (distance >= 0) {
                keys[size + i + distance] = open;
            }
            i += distance < 0 ? length : distance + 1;
        }
    }

    @Override
    public void addRange(Intervals source, int from, int to) {
        LongIntervals that = (LongIntervals) source;
        makeRoom(to - from);
        System.arraycopy(that.lows, from, lows, size, to - from);
        System.arraycopy(that.highs, from, highs, size, to - from);
        size += to - from;
    }

    @Override
    public void addChosen(Intervals source, int[] chosen, int from, int to) {
        LongIntervals that = (LongIntervals) source;
        makeRoom(to - from);
        for (int i = from; i < to; i++) {
            lows[size + i - from] = that.lows[chosen[i]];
            highs[size + i - from] = that.highs[chosen[i]];
        }
        size += to - from;
    }

    @Override
    public void addHull(Intervals source) {
        LongIntervals that = (LongIntervals) source;
        long low = Long.MAX_VALUE;
        long high = Long.MIN_VALUE;
        for (int i = 0; i < that.size; i++) {
            low = Math.min(low, that.lows[i]);
            high = Math.max(high, that.highs[i]);
        }
        makeRoom(1);
        lows[size] = low;
        highs[size++] = high;
    }

    @Override
    public void addUnbounded() {
        add(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    void add(long low, long high) {
        makeRoom(1);
        lows[size] = low;
        highs[size++] = high;
    }

    @Override
    public boolean isUnbounded(int number) {
        return lows[number] == Long.MIN_VALUE && highs[number] == Long.MAX_VALUE;
    }

    @Override
    public int compareEnds(int end, Intervals other, int otherEnd) {
        return Long.compare(key(end), ((LongIntervals) other).key(otherEnd));
    }

    @Override
    public Abbreviations abbreviations(int lowEnd, int highEnd) {
        return new Abbreviations() {
            @Override
            public long of(Intervals source, int end) {
                return ((LongIntervals) source).key(end);
            }

            @Override
            public void fill(Intervals source, int from, int count, long[] someLows, long[] someHighs) {
                System.arraycopy(((LongIntervals) source).lows, from, someLows, 0, count);
                System.arraycopy(((LongIntervals) source).highs, from, someHighs, 0, count);
            }
        };
    }

    long key(int end) {
        return (end & 1) == 0 ? lows[end >> 1] : highs[end >> 1];
    }

    @Override
    public void write(int number, ByteSink out) {
        out.writeLong(lows[number]);
        out.writeLong(highs[number]);
    }

    @Override
    public int addWritten(byte[] bytes, int start) {
        add(LittleEndian.getLong(bytes, start), LittleEndian.getLong(bytes, start + Long.BYTES));
        return start + BYTES_EACH;
    }

    /** Lows, then widths. Both directions wrap alike, so a width that overflows does no harm. */
    @Override
    public void pack(ByteSink out) {
        BitPacking.write(lows, size, out);
        addLowsToHighs(-1);
        BitPacking.write(highs, size, out);
        addLowsToHighs(1);
    }

    /** Replaces the content. */
    void unpack(ByteSource in, int count) {
        size = 0;
        makeRoom(count);
        size = count;
        BitPacking.read(in, count, 0, count, lows);
        BitPacking.read(in, count, 0, count, highs);
        addLowsToHighs(1);
    }

    private void addLowsToHighs(int sign) {
        for (int i = 0; i < size; i++) {
            highs[i] += sign * lows[i];
        }
    }

    @Override
    public void makeRoom(int more) {
        if (size + more > lows.length) {
            int capacity = Math.max(size + more, lows.length + (lows.length >> 1));
            lows = Arrays.copyOf(lows, capacity);
            highs = Arrays.copyOf(highs, capacity);
        }
    }
}
