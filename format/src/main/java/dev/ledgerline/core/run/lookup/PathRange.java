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

    private static boolean isBelow(byte[] one, byte[] other) {
        return Arrays.compareUnsigned(one, other) < 0;
    }
}
