package dev.ledgerline.core.run;

import java.util.Arrays;

/**
 * All the filters of one part, with just enough of its key ranges to choose among them. A commit asks every run about
 * each of its paths, so this answers from one entry of the cache, without the part's footer. Immutable.
 */
final class PartFilters implements Retained {
    private final KeyFilter[] filters;
    /** How many bytes all paths of the part start with. */
    private final int shared;
    /** The next eight bytes of each segment's first path. */
    private final long[] heads;

    private final long bytes;

    PartFilters(KeyFilter[] filters, KeyZones segments) {
        BytesVector firsts = segments.paths();
        int last = filters.length;
        this.filters = filters;
        this.shared = ShortBytes.sharedPrefix(
                firsts.data, firsts.start(0), firsts.length(0), firsts.data, firsts.start(last), firsts.length(last));
        this.heads = new long[filters.length];
        Arrays.setAll(heads, segment -> head(firsts, segment));
        this.bytes = 80
                + Arrays.stream(filters)
                        .mapToLong(filter -> 12 + filter.retainedBytes())
                        .sum();
    }

    KeyFilter of(int segment) {
        return filters[segment];
    }

    /** False only if the part does not hold the key. */
    boolean mayContain(BytesVector keys, int key, long hash) {
        if (filters.length == 1) {
            return filters[0].mayContain(hash);
        }
        if (keys.length(key) < shared) {
            return false;
        }
        long head = head(keys, key);
        int segment = 0;
        for (int later = 1; later < heads.length; later++) {
            segment += heads[later] <= head ? 1 : 0;
        }
        // Where eight bytes do not tell a path from a segment's first, it may lie in the segment before.
        while (!filters[segment].mayContain(hash)) {
            if (segment == 0 || heads[segment--] != head) {
                return false;
            }
        }
        return true;
    }

    private long head(BytesVector paths, int index) {
        return ShortBytes.head(paths.data, paths.start(index) + shared, paths.length(index) - shared);
    }

    @Override
    public long retainedBytes() {
        return bytes;
    }
}
