package dev.ledgerline.core.run.lookup;

import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Retained;
import java.util.Arrays;

/**
 * All the filters of one part, with just enough of its key ranges to choose among them. A commit asks every run about
 * each of its paths, so this answers from one entry of the cache, without the part's footer. Immutable.
 */
public final class PartFilters implements Retained {
    private final KeyFilter[] filters;
    private final SegmentHeads heads;
    private final long bytes;

    public PartFilters(KeyFilter[] filters, KeyZones segments) {
        this.filters = filters;
        this.heads = new SegmentHeads(segments);
        this.bytes = 48
                + heads.retainedBytes()
                + Arrays.stream(filters)
                        .mapToLong(filter -> 4 + filter.retainedBytes())
                        .sum();
    }

    public KeyFilter of(int segment) {
        return filters[segment];
    }

    /** False only if the part does not hold the key. */
    public boolean mayContain(BytesVector keys, int key, long hash) {
        if (filters.length == 1) {
            return filters[0].mayContain(hash);
        }
        if (heads.isTooShort(keys, key)) {
            return false;
        }
        long head = heads.head(keys, key);
        int segment = heads.lastSegmentFor(head);
        while (!filters[segment].mayContain(hash)) {
            if (!heads.mayLieBefore(segment--, head)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public long retainedBytes() {
        return bytes;
    }
}
