package dev.ledgerline.core.run;

/**
 * Asks a part's filters where they are stored, with one small read. The store has one checksum for a whole filter, so
 * this remembers one for each slice of a filter that has been read whole and found sound. That takes a seventieth of
 * the filters' memory.
 *
 * <p>Thread-safe: a sum is either not known yet or the only right one, and a slice without a matching sum decides
 * nothing.
 */
final class FilterSlices implements Retained {
    /** A whole number of buckets. */
    static final int SLICE_BYTES = 512;

    private static final int SLICES_PER_FILTER = Layout.groups(KeyFilter.bytesFor(Layout.SEGMENT_ROWS), SLICE_BYTES);
    private static final int UNKNOWN = 0;

    /** Compaction makes runs of up to a sixteenth of their table, so past this share a table's filters do not all fit. */
    private static final int LARGEST_KEPT_SHARE_OF_CACHE = 16;

    /** Every commit uses the sums, so in a smaller cache they would push out what plans need. */
    private static final long SMALLEST_CACHE_BYTES = 128L << 20;

    private final SegmentHeads heads;
    private final long[] offsets;
    /** Without their checksums. Zero until the filter has been noted. */
    private final int[] lengths;

    private final int[] sums;

    FilterSlices(Footer footer) {
        int segments = footer.keys().zones();
        this.heads = new SegmentHeads(footer.keys());
        this.offsets = new long[segments];
        this.lengths = new int[segments];
        this.sums = new int[segments * SLICES_PER_FILTER];
        for (int segment = 0; segment < segments; segment++) {
            offsets[segment] = footer.sections().offset(PartSections.filter(segment));
        }
    }

    /** Whether a run's filters are better asked this way than kept. */
    static boolean suit(int rows, long cacheBytes) {
        long filterBytes = (long) (rows / Layout.SEGMENT_ROWS) * KeyFilter.bytesFor(Layout.SEGMENT_ROWS);
        return cacheBytes >= SMALLEST_CACHE_BYTES && filterBytes > cacheBytes / LARGEST_KEPT_SHARE_OF_CACHE;
    }

    /** Takes a segment's filter, whose stored checksum has matched. */
    void note(int segment, KeyFilter filter) {
        int length = filter.bytes();
        if (length <= SLICES_PER_FILTER * SLICE_BYTES) {
            for (int start = 0; start < length; start += SLICE_BYTES) {
                sums[sumIndex(segment, start)] = filter.checksum(start, Math.min(SLICE_BYTES, length - start));
            }
            lengths[segment] = length;
        }
    }

    /** True only if the part does not hold the key. Otherwise it takes the whole filter to say more. */
    boolean rulesOut(RunObject part, BytesVector keys, int key, long hash, ByteSink buffer) {
        if (heads.isTooShort(keys, key)) {
            return true;
        }
        long head = heads.head(keys, key);
        int segment = heads.lastSegmentFor(head);
        int length = lengths[segment];
        if (length == 0 || heads.mayLieBefore(segment, head)) {
            return false;
        }
        int bucket = KeyFilter.bucketOffset(hash, length);
        int start = bucket - bucket % SLICE_BYTES;
        int sum = sums[sumIndex(segment, start)];
        ByteSource slice = new ByteSource();
        part.read(offsets[segment] + start, Math.min(SLICE_BYTES, length - start), buffer, slice);
        return sum != UNKNOWN
                && sum == Layout.checksum(slice.bytes, slice.position, slice.remaining())
                && !KeyFilter.bucketMayContain(slice.bytes, slice.position + bucket - start, hash);
    }

    private static int sumIndex(int segment, int start) {
        return segment * SLICES_PER_FILTER + start / SLICE_BYTES;
    }

    @Override
    public long retainedBytes() {
        return 80 + heads.retainedBytes() + 12L * offsets.length + 4L * sums.length;
    }
}
