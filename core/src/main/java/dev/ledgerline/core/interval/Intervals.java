package dev.ledgerline.core.interval;

import dev.ledgerline.core.run.Vector;
import java.nio.ByteBuffer;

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

    /** Makes room for as many of {@code count} intervals as fit {@code bytes} with some to spare, and says how many. */
    public abstract int allocate(int count, long bytes, int spareBytesEach);

    /** Whether the intervals {@code [from, to)} of {@code source} can be added without growing. */
    public abstract boolean hasRoomFor(Intervals source, int from, int to);

    public abstract long retainedBytes();

    /** Adds the first {@code count} rows of two vectors, in which a missing value is an open end. */
    abstract void addRows(Vector lows, Vector highs, int count, Coverage coverage);

    /** Adds the intervals {@code [from, to)} of {@code source}. */
    public abstract void addRange(Intervals source, int from, int to);

    /** Adds the intervals of {@code source} whose numbers are at {@code [from, to)} in {@code chosen}. */
    public abstract void addChosen(Intervals source, int[] chosen, int from, int to);

    /** Adds the smallest interval that holds all of {@code source}, which is not empty. */
    public abstract void addHull(Intervals source);

    public abstract int compareEnds(int end, int otherEnd);

    /** Abbreviations that tell most ends between these two apart. */
    public abstract Abbreviations abbreviations(int lowEnd, int highEnd);

    /** At least what {@link #writeTo} needs. */
    public abstract int mostEncodedBytes();

    public abstract void writeTo(ByteBuffer out);

    /** Replaces the content. */
    public abstract void readFrom(ByteBuffer in, int count);

    /** Numbers for the ends, in their order. Different ends may get the same number. */
    public interface Abbreviations {
        long of(int end);

        /** Abbreviates both ends of {@code count} intervals, starting at {@code from}. */
        void fill(int from, int count, long[] lows, long[] highs);
    }
}
