package dev.ledgerline.core.interval;

import dev.ledgerline.core.condition.Staircase;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Steps over tagged byte keys: an interval passes step i if {@code high >= froms[i] && low < untils[i]}. */
final class ByteSieve implements Sieve {
    private final byte[][] froms;
    private final byte[][] untils;
    private final int first;
    private final int end;

    ByteSieve(byte[][] froms, byte[][] untils, int first, int end) {
        this.froms = froms;
        this.untils = untils;
        this.first = first;
        this.end = end;
    }

    static ByteSieve of(Staircase staircase) {
        List<Staircase.Step> steps = staircase.steps();
        byte[][] froms = new byte[steps.size()][];
        byte[][] untils = new byte[steps.size()][];
        for (int i = 0; i < froms.length; i++) {
            froms[i] = tagged(steps.get(i).from(), ByteIntervals.OPEN_LOW);
            untils[i] = tagged(steps.get(i).until(), ByteIntervals.OPEN_HIGH);
        }
        return new ByteSieve(froms, untils, 0, froms.length);
    }

    private static byte[] tagged(byte @Nullable [] key, byte open) {
        if (key == null) {
            return new byte[] {open};
        }
        byte[] tagged = new byte[1 + key.length];
        tagged[0] = ByteIntervals.KEY;
        System.arraycopy(key, 0, tagged, 1, key.length);
        return tagged;
    }

    byte[] from(int step) {
        return froms[first + step];
    }

    byte[] until(int step) {
        return untils[first + step];
    }

    /** The steps {@code [from, to)}. */
    ByteSieve slice(int from, int to) {
        return new ByteSieve(froms, untils, first + from, first + to);
    }

    @Override
    public int select(Intervals intervals, int[] passed) {
        ByteIntervals keys = (ByteIntervals) intervals;
        int count = 0;
        for (int i = 0; i < keys.size; i++) {
            int step = firstAbove(untils, keys, 2 * i);
            if (step < end && keys.compare(2 * i + 1, froms[step]) >= 0) {
                passed[count++] = i;
            }
        }
        return count;
    }

    private int firstAbove(byte[][] bounds, ByteIntervals keys, int keyEnd) {
        int low = first;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (keys.compare(keyEnd, bounds[middle]) < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    @Override
    public boolean needsLows() {
        return steps() > 0 && untils[first][0] == ByteIntervals.KEY;
    }

    @Override
    public boolean needsHighs() {
        return steps() > 0 && froms[end - 1][0] == ByteIntervals.KEY;
    }

    @Override
    public int steps() {
        return end - first;
    }
}
