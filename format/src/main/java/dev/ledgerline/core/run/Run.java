package dev.ledgerline.core.run;

import dev.ledgerline.core.keys.KeyIndex;
import dev.ledgerline.core.keys.RunKeys;
import dev.ledgerline.core.run.codec.RunFormat;
import dev.ledgerline.core.run.lookup.Hits;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.run.lookup.KeyZones;
import dev.ledgerline.core.run.lookup.PathRange;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * An open run. A row is known by its position in the run. There is nothing to close, and any method may read the
 * store and throw {@code CorruptException}. Thread-safe.
 */
public final class Run {
    private static final int READ_AHEAD_BYTES = 128 << 10;

    private final RunRef ref;
    private final IntFunction<RunObject> opener;
    private final RunKeys keyIndexes;
    /** The manifest and then the parts, opened on first use. They are immutable, so a race does no harm. */
    private final @Nullable RunObject[] objects;
    /** About a hundred bytes a part, and on the way to every row. */
    private volatile @Nullable Footer manifest;

    final @Nullable Staging staging;

    Run(RunRef ref, IntFunction<RunObject> opener, RunKeys keys) {
        this.keyIndexes = keys;
        this.ref = ref;
        this.opener = opener;
        this.objects = new RunObject[ref.parts() + 1];
        this.staging = null;
    }

    private Run(Run same, Staging staging) {
        this.ref = same.ref;
        this.opener = same.opener;
        this.keyIndexes = same.keyIndexes;
        this.objects = same.objects;
        this.manifest = same.manifest;
        this.staging = staging;
    }

    /** The same run, whose whole rows {@link BlockReader#readRows} may read through {@code staging}. */
    public Run through(Staging staging) {
        return new Run(this, staging);
    }

    public RunRef ref() {
        return ref;
    }

    /** Where a stored run lies. */
    public Store store() {
        return ((StoredObject) object(0)).store;
    }

    /** That store's location, which costs nothing to ask for. */
    public String location() {
        return ((StoredObject) object(0)).location;
    }

    public int rows() {
        return ref.rows();
    }

    public int partCount() {
        return ref.parts();
    }

    public int partFirstRow(int part) {
        return hasManifest() ? manifest().zoneStart(part) : 0;
    }

    public int partRows(int part) {
        return hasManifest() ? manifest().zoneRows(part) : rows();
    }

    public int partOf(int row) {
        Objects.checkIndex(row, rows());
        return hasManifest() ? manifest().zoneOf(row) : 0;
    }

    /** Holds a few kilobytes that the cache cannot evict, so keep it only while it is in use. */
    public Part part(int part) {
        RunObject object = object(Objects.checkIndex(part, partCount()));
        if (!hasManifest()) {
            return new Part(object, ref.footerIn(object), 0);
        }
        Footer parts = manifest();
        Extents footers = parts.sections();
        Footer footer = object.footer(footers.offset(part), footers.length(part), parts.zoneRows(part));
        return new Part(object, footer, parts.zoneStart(part));
    }

    /** Whether a read may cost a request, so that a {@link Prefetch} pays. */
    public boolean isRemote() {
        return object(0).cached() != null;
    }

    /** Whether it is small, and the local disk has its paths. */
    public boolean isSmallAndKept() {
        return Runs.isSmall(ref) && isRemote() && object(0).isKept();
    }

    void visitFooter(int part, Extents.Stretches visitor) {
        if (hasManifest()) {
            visitor.accept(
                    manifest().sections().offset(part), manifest().sections().length(part));
        } else {
            ref.visitFooter(visitor);
        }
    }

    /** The streams in which some row has a value. */
    public List<StreamId> streams() {
        return hasManifest() ? manifest().streams() : part(0).streams();
    }

    /** A stream's bounds in each part. */
    public Bounds bounds(StreamId stream) {
        if (!hasManifest()) {
            return part(0).bounds(stream).summary();
        }
        Footer parts = manifest();
        int section = parts.sectionOf(stream);
        return section < 0
                ? Bounds.empty(stream.kind(), partCount())
                : object(RunFormat.MANIFEST)
                        .section(parts, section, in -> Bounds.readFrom(in, stream.kind(), partCount()));
    }

    /** The index from the values of key columns to rows. */
    public RunKeys keys() {
        return keyIndexes;
    }

    /** That of the leaf with this ordinal. */
    public KeyIndex keys(int leaf) {
        return keyIndexes.column(leaf);
    }

    /** What {@code derive} makes of this run's statistics. An inline run keeps that as it does its bounds, and a key always has one type. */
    public <T> T derived(Object key, Supplier<T> derive, ToLongFunction<T> bytes) {
        return object(0) instanceof InlineObject inline ? inline.derived(key, derive, bytes) : derive.get();
    }

    /** A cursor before the first row. */
    public EntryCursor entries() {
        return entries(READ_AHEAD_BYTES);
    }

    /** A cursor over just these rows, which must not change while it is in use. */
    public EntryCursor entries(RoaringBitmap rows) {
        return new EntryCursor(this, new ChosenRows(rows), READ_AHEAD_BYTES);
    }

    public EntryCursor entries(int readAheadBytes) {
        return new EntryCursor(this, null, readAheadBytes);
    }

    /** The first row whose path is not below {@code path}, or {@link #rows()} if there is none. */
    public int lowerBound(byte[] path) {
        Part part = part(hasManifest() ? manifest().keys().zoneOf(path, 0, path.length) : 0);
        int segment = part.segments().zoneOf(path, 0, path.length);
        EntryCursor cursor = entries(0);
        return cursor.seekInPage(part.pageStartFor(segment, path, 0, path.length), path, 0, path.length) < 0
                ? cursor.row() + 1
                : cursor.row();
    }

    public PathRange pathRange() {
        KeyZones own = keyZones();
        return PathRange.of(own.paths(), 0, own.zones());
    }

    private KeyZones keyZones() {
        return hasManifest() ? manifest().keys() : part(0).segments();
    }

    /** Reports each key that the run holds, dead or not. */
    public void find(KeyBatch keys, Hits hits) {
        KeyFinder finder = new KeyFinder(this, keys, hits, true);
        finder.locate();
        finder.finish();
    }

    /**
     * Reads every section from the store, whatever is cached, and checks sums, the order of paths, and that indexes
     * and bounds match the rows. For runs that someone else wrote.
     */
    public void verify() {
        verify(() -> {});
    }

    /** The same, with a {@code pause} between slices of the work. */
    public void verify(Runnable pause) {
        verifier().verify(pause);
        keyIndexes.verify();
    }

    /**
     * Checks only that the store holds every byte as it was written, which is many times faster.
     *
     * @param pause runs between slices of the work, such as {@code cores::yieldToUrgent}
     */
    public void verifyChecksums(Runnable pause) {
        verifier().verifyChecksums(0, 1, pause);
        keyIndexes.verifyChecksums(object -> true, pause);
    }

    /** The same on every core. */
    public void verifyChecksums(Cores cores) {
        int readers = Math.min(cores.count(), partCount());
        cores.forEachBlocking(readers, first -> verifier().verifyChecksums(first, readers, () -> {}));
        int keyReaders = Math.min(cores.count(), ref.keyObjects());
        cores.forEachBlocking(
                keyReaders, first -> keyIndexes.verifyChecksums(object -> object % keyReaders == first, () -> {}));
    }

    /** Like {@link #verifyChecksums(Runnable)}, for one part. */
    public void verifyPartChecksums(int part) {
        verifier().verifyChecksums(part, () -> {});
    }

    private RunVerifier verifier() {
        return new RunVerifier(new Run(ref, part -> opener.apply(part).uncached(), keyIndexes));
    }

    boolean hasManifest() {
        return partCount() > 1;
    }

    Footer manifest() {
        Footer footer = manifest;
        if (footer == null) {
            RunObject object = object(RunFormat.MANIFEST);
            footer = ref.footerIn(object);
            if (footer.zones() != partCount()) {
                throw object.corrupt("it lists " + footer.zones() + " parts where " + partCount() + " are expected");
            }
            manifest = footer;
        }
        return footer;
    }

    RunObject object(int part) {
        RunObject object = objects[part - RunFormat.MANIFEST];
        if (object == null) {
            object = opener.apply(part);
            objects[part - RunFormat.MANIFEST] = object;
        }
        return object;
    }

    @Override
    public String toString() {
        return ref.toString();
    }
}
