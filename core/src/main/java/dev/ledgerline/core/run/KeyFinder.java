package dev.ledgerline.core.run;

import org.jspecify.annotations.Nullable;

/** One search of one run for a batch of keys: by key range, then by filter, then in the one page that is left. */
final class KeyFinder {
    /** Searching the keys for one row costs about as much as trying this many keys in a filter. */
    private static final int PROBES_PER_SEARCH = 16;

    /** Fewer take the filter less time than finding out how many rows lie among them. */
    private static final int MANY_KEYS = 256;

    private static final int READS_PER_KEPT_FILTER = 4;

    /** So few of the probes are reported to the cache, since there are a thousand in each commit. */
    private static final int PROBES_PER_USE = 8;

    private final Run run;
    private final BytesVector keys;
    private final long[] hashes;
    private final Hits hits;
    private final boolean bySlices;
    private @Nullable EntryCursor cursor;
    private @Nullable SectionReader filterReader;
    private @Nullable ByteSink sliceBuffer;

    KeyFinder(Run run, KeyBatch keys, Hits hits, boolean bySlices) {
        this.run = run;
        this.keys = keys.paths();
        this.hashes = keys.hashes();
        this.hits = hits;
        this.bySlices = bySlices;
    }

    void searchPart(int index, int from, int to) {
        boolean isUse = hashes[from] % PROBES_PER_USE == 0;
        if (bySlices && to - from <= KeyZones.FEW_KEYS) {
            searchSlices(index, isUse, from, to);
            return;
        }
        PartFilters kept = bySlices ? null : Part.keptFilters(run.object(index), isUse);
        if (kept == null || to - from > KeyZones.FEW_KEYS) {
            searchSegments(run.part(index), kept, from, to);
            return;
        }
        for (int key = from; key < to; key++) {
            if (kept.mayContain(keys, key, hashes[key])) {
                Part part = run.part(index);
                lookUp(part, part.segments().zoneOf(keys.data, keys.starts[key], keys.lengths[key]), key);
            }
        }
    }

    private void searchSlices(int index, boolean isUse, int from, int to) {
        RunObject object = run.object(index);
        FilterSlices kept = Part.keptFilterSlices(object, isUse);
        FilterSlices slices = kept == null ? run.part(index).filterSlices() : kept;
        for (int key = from; key < to; key++) {
            if (!slices.rulesOut(object, keys, key, hashes[key], sliceBuffer())) {
                Part part = run.part(index);
                int segment = part.segments().zoneOf(keys.data, keys.starts[key], keys.lengths[key]);
                KeyFilter filter = part.passingFilter(segment, filterReader());
                slices.note(segment, filter);
                if (filter.mayContain(hashes[key])) {
                    lookUp(part, segment, key);
                }
            }
        }
    }

    private void searchSegments(Part part, @Nullable PartFilters kept, int from, int to) {
        PartFilters filters = kept == null && isToBeKept(part, hashes[from]) ? part.filters() : kept;
        part.segments().divide(keys, from, to, (segment, first, end) -> {
            if (end - first > MANY_KEYS && searchKeysForRows(part, segment, first, end)) {
                return;
            }
            KeyFilter filter = filters == null ? part.passingFilter(segment, filterReader()) : filters.of(segment);
            for (int key = first; key < end; key++) {
                if (filter.mayContain(hashes[key])) {
                    lookUp(part, segment, key);
                }
            }
        });
    }

    /**
     * Random paths ask all filters equally often. If they do not all fit the cache, keeping each one that is read would
     * only churn it, so most are asked in place. Where they fit, all are in after a few rounds.
     */
    private boolean isToBeKept(Part part, long hash) {
        int odds = READS_PER_KEPT_FILTER * part.segments().zones();
        return run.ref().isInline() || (!bySlices && Hashes.fold(hash + part.firstRow()) % odds == 0);
    }

    private void lookUp(Part part, int segment, int key) {
        EntryCursor entries = cursor();
        if (entries.seekInPage(pageStart(part, segment, key), keys.data, keys.starts[key], keys.lengths[key]) == 0) {
            hits.accept(key, entries.row());
        }
    }

    /** Returns false, having done nothing, unless the keys far outnumber the rows that lie among them. */
    private boolean searchKeysForRows(Part part, int segment, int from, int to) {
        int firstRow = pageStart(part, segment, from);
        int endRow = Math.min(
                pageStart(part, segment, to - 1) + Layout.PAGE_ROWS,
                part.segmentFirstRow(segment) + part.segmentRows(segment));
        if (to - from <= (endRow - firstRow) * PROBES_PER_SEARCH) {
            return false;
        }
        EntryCursor entries = cursor();
        int key = from;
        for (int row = firstRow; row < endRow && key < to; row++) {
            entries.seek(row);
            key = keys.lowerBound(key, to, entries.pathBytes(), 0, entries.pathLength());
            if (key < to && entries.comparePath(keys.data, keys.starts[key], keys.lengths[key]) == 0) {
                hits.accept(key, entries.row());
            }
        }
        return true;
    }

    private int pageStart(Part part, int segment, int key) {
        return part.pageStartFor(segment, keys.data, keys.starts[key], keys.lengths[key]);
    }

    private SectionReader filterReader() {
        if (filterReader == null) {
            filterReader = new SectionReader(0);
        }
        return filterReader;
    }

    private ByteSink sliceBuffer() {
        if (sliceBuffer == null) {
            sliceBuffer = new ByteSink(0);
        }
        return sliceBuffer;
    }

    private EntryCursor cursor() {
        if (cursor == null) {
            cursor = run.entries();
        }
        return cursor;
    }
}
