package dev.ledgerline.core.run;

import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.Hashes;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.lookup.Hits;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.run.lookup.KeyFilter;
import dev.ledgerline.core.run.lookup.KeyZones;
import dev.ledgerline.core.run.lookup.PartFilters;
import dev.ledgerline.core.run.lookup.PathRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** One search of one run for a batch of keys: by key range, then by filter, then in the one page that is left. */
final class KeyFinder {
    /** Searching the keys for one row costs about as much as trying this many keys in a filter. */
    private static final int PROBES_PER_SEARCH = 16;

    /** Fewer take the filter less time than finding out how many rows lie among them. */
    private static final int MANY_KEYS = 256;

    private static final int READS_PER_KEPT_FILTER = 4;

    /** So few of the probes are reported to the cache, since there are a thousand in each commit. */
    private static final int PROBES_PER_USE = 8;

    /** Compaction makes runs of up to a sixteenth of their table, so past this share a table's filters do not all fit. */
    private static final int LARGEST_KEPT_SHARE_OF_CACHE = 16;

    private static final int PAGES_AT_ONCE = 1024;

    /** A merge has dozens in each page, and each round of pages may wait for another member. */
    private static final int KEYS_AT_ONCE = 16_384;

    private static final int PARTS_AT_ONCE = 32;

    private final Run run;
    private final BytesVector keys;
    private final long[] hashes;
    private final Hits hits;
    private final boolean mayKeepFilters;
    private @Nullable EntryCursor cursor;
    private @Nullable SectionReader filterReader;
    private int probes;

    /** Keys that have passed their filter, each followed by the first row of its page. */
    private int[] located = {};

    private int locatedEnd;
    private int locatedPages;

    /** From the first part on whose filters are not on the local disk. */
    private List<Postponed> postponed = List.of();

    /** The keys {@code [from, to)}, which lie in the range of a part. */
    private record Postponed(int part, int from, int to) {}

    /** @param mayKeepFilters false if the next search is unlikely to ask them */
    KeyFinder(Run run, KeyBatch keys, Hits hits, boolean mayKeepFilters) {
        this.run = run;
        this.keys = keys.paths();
        this.hashes = keys.hashes();
        this.hits = hits;
        this.mayKeepFilters = mayKeepFilters;
    }

    /** Finds the pages that may hold the keys, as far as that takes no request. Returns how many keys lay in the run's range. */
    int locate() {
        if (run.hasManifest()) {
            run.manifest().keys().divide(keys, 0, keys.size, this::searchPart);
            return probes;
        }
        PathRange range = run.ref().searchedRange;
        int from = range == null ? 0 : range.startIn(keys);
        int to = range == null ? keys.size : range.endIn(keys);
        if (from < to) {
            searchPart(0, from, to);
        }
        return probes;
    }

    static boolean countsAsUse(long hash) {
        return hash % PROBES_PER_USE == 0;
    }

    boolean hasMore() {
        return locatedEnd > 0 || !postponed.isEmpty();
    }

    /** Reports the hits that are left. */
    void finish() {
        if (hasMore()) {
            finish(List.of(this));
        }
    }

    /** The same for several searches, whose filters and pages a remote store fetches together. */
    static void finish(List<KeyFinder> finders) {
        fetch(finders);
        finders.forEach(KeyFinder::searchPages);
    }

    /** Reads those indexes of the located pages that are on the local disk, which {@link #fetch} would read in turn. */
    void loadPageIndexes() {
        for (int i = 0, last = -1; i < locatedEnd; i += 2) {
            int part = run.partOf(located[i + 1]);
            if (part != last && !run.object(part).lacksFilters()) {
                run.part(part).pageIndex();
            }
            last = part;
        }
    }

    /** The first half of {@link #finish}: afterwards, {@link #searchPages} needs no request. */
    static void fetch(List<KeyFinder> finders) {
        Prefetch filters = new Prefetch();
        for (KeyFinder finder : finders) {
            finder.postponed.forEach(
                    some -> filters.addFilters(finder.run, some.part, finder.keys, some.from, some.to));
        }
        filters.await();
        finders.forEach(KeyFinder::searchPostponed);
        Prefetch pages = new Prefetch();
        for (KeyFinder finder : finders) {
            if (finder.run.isRemote()) {
                pages.addPages(finder.run, finder.pageStarts());
            }
        }
        pages.await();
    }

    private void searchPostponed() {
        List<Postponed> due = postponed;
        postponed = List.of();
        due.forEach(some -> searchSegments(run.part(some.part), null, some.from, some.to));
    }

    private RoaringBitmap pageStarts() {
        RoaringBitmap rows = new RoaringBitmap();
        for (int i = 0; i < locatedEnd; i += 2) {
            rows.add(located[i + 1]);
        }
        return rows;
    }

    void searchPages() {
        EntryCursor entries = cursor();
        for (int i = 0; i < locatedEnd; i += 2) {
            int key = located[i];
            if (entries.seekInPage(located[i + 1], keys.data, keys.starts[key], keys.lengths[key]) == 0) {
                hits.accept(key, entries.row());
            }
        }
        locatedEnd = 0;
        locatedPages = 0;
    }

    private void searchPart(int index, int from, int to) {
        probes += to - from;
        PartFilters kept = Part.keptFilters(run.object(index), mayKeepFilters && countsAsUse(hashes[from]));
        if (!postponed.isEmpty() || (kept == null && run.object(index).lacksFilters())) {
            postpone(new Postponed(index, from, to));
            return;
        }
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

    private void postpone(Postponed some) {
        postponed = postponed.isEmpty() ? new ArrayList<>() : postponed;
        postponed.add(some);
        if (postponed.size() == PARTS_AT_ONCE) {
            finish();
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
        if (run.ref().isInline()) {
            return true;
        }
        long filterBytes = (long) (run.rows() / RunFormat.SEGMENT_ROWS) * KeyFilter.bytesFor(RunFormat.SEGMENT_ROWS);
        int odds = READS_PER_KEPT_FILTER * part.segments().zones();
        return mayKeepFilters
                && filterBytes <= part.object.cacheBytes() / LARGEST_KEPT_SHARE_OF_CACHE
                && Hashes.fold(hash + part.firstRow()) % odds == 0;
    }

    private void lookUp(Part part, int segment, int key) {
        if (locatedEnd == located.length) {
            located = Arrays.copyOf(located, 2 * located.length + 2);
        }
        located[locatedEnd] = key;
        located[locatedEnd + 1] = pageStart(part, segment, key);
        locatedPages += (locatedEnd > 0 && located[locatedEnd - 1] == located[locatedEnd + 1]) ? 0 : 1;
        locatedEnd += 2;
        if (locatedPages == PAGES_AT_ONCE || locatedEnd == 2 * KEYS_AT_ONCE) {
            finish();
        }
    }

    /** Returns false, having done nothing, unless the keys far outnumber the rows that lie among them. */
    private boolean searchKeysForRows(Part part, int segment, int from, int to) {
        int firstRow = pageStart(part, segment, from);
        int endRow = Math.min(
                pageStart(part, segment, to - 1) + RunFormat.PAGE_ROWS,
                part.segmentFirstRow(segment) + part.segmentRows(segment));
        if (to - from <= (endRow - firstRow) * PROBES_PER_SEARCH) {
            return false;
        }
        finish();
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

    private EntryCursor cursor() {
        if (cursor == null) {
            cursor = run.entries();
        }
        return cursor;
    }
}
