package dev.ledgerline.core.run.lookup;

import dev.ledgerline.core.run.codec.BytesVector;
import java.util.Arrays;

/** From the lowest of some paths to the highest. Immutable. */
public final class PathRange {
    private final byte[] first;
    private final byte[] last;

    private PathRange(byte[] first, byte[] last) {
        this.first = first;
        this.last = last;
    }

    public static PathRange of(BytesVector paths, int first, int last) {
        return new PathRange(copy(paths, first), copy(paths, last));
    }

    private static byte[] copy(BytesVector paths, int index) {
        return Arrays.copyOfRange(paths.data, paths.starts[index], paths.starts[index] + paths.lengths[index]);
    }

    public PathRange union(PathRange other) {
        return new PathRange(
                isBelow(first, other.first) ? first : other.first, isBelow(last, other.last) ? other.last : last);
    }

    public boolean overlaps(PathRange other) {
        return !isBelow(last, other.first) && !isBelow(other.last, first);
    }

    /** The position of the first of the ascending {@code keys} that is not below this range. */
    public int startIn(BytesVector keys) {
        return keys.lowerBound(0, keys.size, first, 0, first.length);
    }

    /** The same for the first that is above it. */
    public int endIn(BytesVector keys) {
        return keys.upperBound(0, keys.size, last, 0, last.length);
    }

    public boolean holdsAny(BytesVector keys) {
        int start = startIn(keys);
        return start < keys.size && keys.compare(start, last, 0, last.length) <= 0;
    }

    private static boolean isBelow(byte[] one, byte[] other) {
        return Arrays.compareUnsigned(one, other) < 0;
    }
}
