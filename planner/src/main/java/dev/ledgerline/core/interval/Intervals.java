package dev.ledgerline.core.interval;

import dev.ledgerline.core.run.codec.ByteSink;
import dev.ledgerline.core.run.codec.Kind;
import dev.ledgerline.core.run.codec.Vector;

/**
 * A growable list of closed intervals. An open end holds a key that is beyond, or as good as, every other. Interval i
 * has the ends {@code 2i} and {@code 2i + 1}. Methods that take other intervals want the same class. Not thread-safe.
 */
public abstract sealed class Intervals permits LongIntervals, ByteIntervals {
    int size;

    public final int size() {
        return size;
    }

    /** Forgets the intervals and keeps the memory. */
    public final void clear() {
        size = 0;
    }

    /** Each of the values, none of which is missing, as an interval of its own. */
    public static Intervals ofPoints(Vector values) {
        Intervals points = needByteKeys(values.kind()) ? new ByteIntervals() : new LongIntervals();
        points.addRows(values, values, values.size(), Coverage.EXACT);
        return points;
    }

    public static boolean needByteKeys(Kind kind) {
        return kind == Kind.BYTES || kind == Kind.INT128;
    }

    public abstract long retainedBytes();

    /** Makes room for so many more, though not for the bytes of long keys. */
    public abstract void makeRoom(int more);

    /** Adds the first {@code count} rows of two vectors, in which a missing value is an open end. */
    abstract void addRows(Vector lows, Vector highs, int count, Coverage coverage);

    /** Adds the intervals {@code [from, to)} of {@code source}. */
    public abstract void addRange(Intervals source, int from, int to);

    /** Adds the intervals of {@code source} whose numbers are at {@code [from, to)} in {@code chosen}. */
    public abstract void addChosen(Intervals source, int[] chosen, int from, int to);

    /** Adds the smallest interval that holds all of {@code source}, which is not empty. */
    public abstract void addHull(Intervals source);

    /** Adds an interval that is open at both ends. */
    public abstract void addUnbounded();

    public abstract boolean isUnbounded(int number);

    public abstract int compareEnds(int end, Intervals other, int otherEnd);

    public final int compareEnds(int end, int otherEnd) {
        return compareEnds(end, this, otherEnd);
    }

    /** Abbreviations that tell most ends between these two apart. They are valid until this list changes. */
    public abstract Abbreviations abbreviations(int lowEnd, int highEnd);

    /** Writes one interval for {@link #addWritten}. */
    public abstract void write(int number, ByteSink out);

    /** Returns where the interval's bytes end. */
    public abstract int addWritten(byte[] bytes, int start);

    /** Writes all intervals for {@link PackedIntervals}. */
    public abstract void pack(ByteSink out);

    /** Numbers for the ends, in their order. Different ends may get the same number. */
    public interface Abbreviations {
        long of(Intervals source, int end);

        /** Abbreviates both ends of {@code count} intervals, starting at {@code from}. */
        void fill(Intervals source, int from, int count, long[] lows, long[] highs);
    }
}
