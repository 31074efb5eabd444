package dev.ledgerline.core.run.lookup;

import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Retained;
import dev.ledgerline.core.run.codec.ShortBytes;
import java.util.Arrays;

/** Just enough of a part's key ranges to choose among its segments: eight bytes of each one's first path. Immutable. */
final class SegmentHeads implements Retained {
    /** How many bytes all paths of the part start with. */
    private final int shared;
    /** The next eight bytes of each segment's first path. */
    private final long[] heads;

    SegmentHeads(KeyZones segments) {
        BytesVector firsts = segments.paths();
        int last = segments.zones();
        this.shared = ShortBytes.sharedPrefix(
                firsts.data, firsts.start(0), firsts.length(0), firsts.data, firsts.start(last), firsts.length(last));
        this.heads = new long[last];
        Arrays.setAll(heads, segment -> head(firsts, segment));
    }

    /** Whether the key is shorter than every path of the part. The other methods must not be asked about such a key. */
    boolean isTooShort(BytesVector keys, int key) {
        return keys.length(key) < shared;
    }

    long head(BytesVector paths, int index) {
        return ShortBytes.head(paths.data, paths.start(index) + shared, paths.length(index) - shared);
    }

    /** The last segment that can hold a path with this head. */
    int lastSegmentFor(long head) {
        int segment = 0;
        for (int later = 1; later < heads.length; later++) {
            segment += heads[later] <= head ? 1 : 0;
        }
        return segment;
    }

    /** Where eight bytes do not tell a path from a segment's first, it may lie in the segment before. */
    boolean mayLieBefore(int segment, long head) {
        return segment > 0 && heads[segment] == head;
    }

    @Override
    public long retainedBytes() {
        return 40 + 8L * heads.length;
    }
}
