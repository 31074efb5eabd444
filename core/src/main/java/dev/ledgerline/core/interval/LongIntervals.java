package dev.ledgerline.core.interval;

import dev.ledgerline.core.condition.Keys;
import dev.ledgerline.core.run.DoubleVector;
import dev.ledgerline.core.run.LongVector;
import dev.ledgerline.core.run.Vector;
import java.nio.ByteBuffer;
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
    public int allocate(int count, long bytes, int spareBytesEach) {
        makeRoom((int) Math.min(count, bytes / (BYTES_EACH + spareBytesEach)));
        return lows.length;
    }

    @Override
    public boolean hasRoomFor(Intervals source, int from, int to) {
        return size + to - from <= lows.length;
    }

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
                keys[size + i] = Keys.ordinal(numbers[i]);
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
    public int compareEnds(int end, int otherEnd) {
        return Long.compare(key(end), key(otherEnd));
    }

    @Override
    public Abbreviations abbreviations(int lowEnd, int highEnd) {
        return new Abbreviations() {
            @Override
            public long of(int end) {
                return key(end);
            }

            @Override
            public void fill(int from, int count, long[] someLows, long[] someHighs) {
                System.arraycopy(lows, from, someLows, 0, count);
                System.arraycopy(highs, from, someHighs, 0, count);
            }
        };
    }

    private long key(int end) {
        return (end & 1) == 0 ? lows[end >> 1] : highs[end >> 1];
    }

    @Override
    public int mostEncodedBytes() {
        return 2 * PackedLongs.mostBytes(size);
    }

    /** Lows, then widths. Both directions wrap alike, so a width that overflows does no harm. */
    @Override
    public void writeTo(ByteBuffer out) {
        PackedLongs.write(lows, size, out);
        addLowsToHighs(-1);
        PackedLongs.write(highs, size, out);
        addLowsToHighs(1);
    }

    @Override
    public void readFrom(ByteBuffer in, int count) {
        size = 0;
        makeRoom(count);
        size = count;
        PackedLongs.read(in, count, lows);
        PackedLongs.read(in, count, highs);
        addLowsToHighs(1);
    }

    private void addLowsToHighs(int sign) {
        for (int i = 0; i < size; i++) {
            highs[i] += sign * lows[i];
        }
    }

    private void makeRoom(int more) {
        if (size + more > lows.length) {
            int capacity = Math.max(size + more, lows.length + (lows.length >> 1));
            lows = Arrays.copyOf(lows, capacity);
            highs = Arrays.copyOf(highs, capacity);
        }
    }
}
