package dev.ledgerline.core.cache;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.disk.LocalFolder;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Trace;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * An immutable object as a {@link BlockCache} sees it. Its {@link Blocks} come as they are read, and end with the process.
 * Spans that are {@linkplain #keep kept} are copied to the byte, and outlive it. What other members keep is borrowed from
 * them. Thread-safe; a read of what is kept takes no lock.
 */
public final class CachedObject {
    /** Every member keeps an index of up to this size, since asking for a page of it would cost more. */
    public static final int LARGEST_UNSHARED_BYTES = 1 << 20;

    /** An object that has cost this many small requests is worth its blocks, while they push nothing off the disk. */
    private static final int RANGES_BEFORE_BLOCKS = 256;

    /** So many between two calls of {@link #keepShare} cost more than a copy does. */
    private static final int LOANS_BEFORE_COPY = 128;

    /** A reader that skips no more than this counts as sequential. */
    private static final int SHORT_STEP_BYTES = 16 << 10;

    /** Some bytes of an object. */
    public record Range(CachedObject object, Span span) {}

    /**
     * How a large object is divided among the members.
     *
     * @param owner see {@link LocalDisk#hold}
     * @param copies how many of the object's owners should keep it by now
     * @param headroomBytes the room that a copy must leave for others
     */
    public record Share(String owner, int copies, long headroomBytes) {}

    private final Store store;
    private final String folder;
    private final String name;
    private final int key;
    private final String location;
    private final BlockCache.Shared cache;
    private final SharedCache sharing;
    private final Blocks blocks;
    private final KeptCopies kept;
    private final AtomicInteger smallFetches = new AtomicInteger();
    private volatile boolean retired;
    private volatile boolean hasBorrowed;
    private volatile boolean wasLacking;
    private final AtomicInteger recentLoans = new AtomicInteger();

    /** Whether it is kept here for its readers' sake, and not as an owner's copy. */
    private volatile boolean isPinned;

    /** What {@link #read} borrowed last. A race only spoils a guess. */
    private Span lastBorrowed = new Span(0, 0);

    CachedObject(Store store, String folder, String name, String location, int blockBytes, BlockCache.Shared cache) {
        this.store = store;
        this.folder = folder;
        this.name = name;
        this.key = (folder + name).hashCode();
        this.location = location;
        this.cache = cache;
        this.sharing = cache.sharing;
        this.blocks = new Blocks(store, name, blockBytes, cache);
        this.kept = new KeptCopies(cache.disk, location);
    }

    /** Fetches these ranges side by side, and waits. It may leave some out, and reports no failure: a read asks again. */
    public static void fetchAll(List<Range> ranges) {
        List<Range> lacking = ranges.stream()
                .filter(range -> !range.object.kept.covers(range.span))
                .toList();
        if (!lacking.isEmpty()) {
            Blocks.fetchAll(BorrowAhead.all(lacking, lacking.get(0).object.cache).stream()
                    .flatMap(range -> range.object.blocks.lacking(range.span))
                    .distinct()
                    .toList());
        }
    }

    /** Like {@link #fetchAll}, for a few kilobytes here and there, without the blocks around them. No two may overlap in part. */
    public static void fetchExactly(List<Range> ranges) {
        List<Range> lacking =
                ranges.stream().filter(range -> !range.object.has(range.span)).toList();
        if (!lacking.isEmpty()) {
            Trace.run(
                    Phase.STORE, () -> lacking.get(0).object.cache.fetchers.forEach(lacking.size(), i -> lacking.get(i)
                            .object
                            .fetchSmall(lacking.get(i).span)));
        }
    }

    boolean has(Span span) {
        return kept.covers(span)
                || cache.smallRanges.has(this, span)
                || blocks.lacking(span).findAny().isEmpty();
    }

    private void fetchSmall(Span span) {
        byte[] bytes = new byte[(int) span.length()];
        try {
            store.read(name, span.offset(), bytes, 0, bytes.length);
        } catch (LedgerlineException failure) {
            LoggerFactory.getLogger(CachedObject.class).debug("Could not fetch from {}", name, failure);
            return;
        }
        cache.smallRanges.add(this, span.offset(), ByteBuffer.wrap(bytes));
        if (smallFetches.incrementAndGet() > RANGES_BEFORE_BLOCKS
                && cache.disk.usedBytes() < cache.disk.capBytes() / 4 * 3) {
            IoClass.UPKEEP.run(() -> blocks.readAhead(span));
        }
    }

    /** Whether the cache has let go of this view. It still reads right, but whoever holds it should ask for a new one. */
    public boolean isRetired() {
        return retired;
    }

    /** For readers that check sums and call {@link Store#distrust}, since a power cut can damage what was kept. */
    public void read(long offset, byte[] into, int at, int length) {
        if (!readKept(offset, into, at, length)
                && !readSmall(offset, into, at, length)
                && !readBorrowed(offset, into, at, length)) {
            readStored(offset, into, at, length);
        }
    }

    private boolean readSmall(long offset, byte[] into, int at, int length) {
        return cache.smallRanges.read(this, offset, into, at, length)
                && !(hasBorrowed && sharing.isDistrusted(location));
    }

    /** A sequential reader gets twice as much each time. */
    private boolean readBorrowed(long offset, byte[] into, int at, int length) {
        Span span = new Span(offset, length);
        if (!mayBorrow(span) || blocks.lacking(span).findAny().isEmpty()) {
            return false;
        }
        if (length > RangeRequest.MOST_BYTES) {
            return BorrowAhead.all(List.of(new Range(this, span)), cache).isEmpty()
                    && readSmall(offset, into, at, length);
        }
        Span last = lastBorrowed;
        boolean follows = offset >= last.offset() && offset <= last.end() + SHORT_STEP_BYTES;
        int most = (int) Math.min(RangeRequest.MOST_BYTES, length + (follows ? 2 * last.length() : 0));
        Borrowing.Want want = new Borrowing.Want(this, item(offset, length, most));
        sharing.borrow(RangeRequest.Kind.LOCAL, List.of(want));
        ByteBuffer found = want.found;
        if (found == null) {
            return false;
        }
        lastBorrowed = new Span(offset, found.remaining());
        found.get(found.position(), into, at, length);
        cache.smallRanges.add(this, offset, found);
        return true;
    }

    /** The others keep no more of an object than this process would. */
    boolean mayBorrow(Span span) {
        return !isKept() && LocalCopy.isCacheable(span) && sharing.mayBorrow(location);
    }

    /** For another member. Returns how many bytes there were on the disk: as many as it needs, or none. */
    int lend(RangeRequest.Item item, byte[] into, int at) {
        LocalCopy copy = kept.any();
        int length = copy == null
                ? 0
                : (int) Math.max(item.length(), Math.min(item.mostLength(), copy.bytesFrom(item.offset())));
        if (copy != null && copy.read(item.offset(), into, at, length)) {
            return length;
        }
        return blocks.readIfHere(item.offset(), into, at, item.length()) ? item.length() : 0;
    }

    RangeRequest.Item item(long offset, int length, int mostLength) {
        return new RangeRequest.Item(folder, name, blocks.blockBytes, offset, length, mostLength);
    }

    int key() {
        return key;
    }

    void noteBorrowing(boolean found) {
        if (found) {
            hasBorrowed = true;
            recentLoans.addAndGet(IoClass.current().isBackground() ? 0 : 1);
        } else if (!IoClass.current().isBackground()) {
            wasLacking = true;
        }
    }

    boolean hasBorrowed() {
        return hasBorrowed;
    }

    /** Returns false unless all of the range is kept. */
    public boolean readKept(long offset, byte[] into, int at, int length) {
        LocalCopy copy = kept.any();
        if (copy == null) {
            return false;
        }
        long startNanos = cache.platform.nanoTime();
        boolean found = copy.read(offset, into, at, length);
        if (found) {
            cache.disk.slowReads().note(length, cache.platform.nanoTime() - startNanos);
        }
        return found;
    }

    /** Reads only what this process has fetched or uploaded itself. */
    void readStored(long offset, byte[] into, int at, int length) {
        if (!blocks.read(offset, into, at, length)) {
            store.read(name, offset, into, at, length);
        }
    }

    /** Begins to fetch a range that is about to be read, and returns at once. */
    public void readAhead(Span span) {
        if (!kept.covers(span)) {
            blocks.readAhead(span);
        }
    }

    public boolean isKept() {
        return kept.main() != null;
    }

    /** Whether it is kept here, or has been left to other members. */
    public boolean isKeptOrOutlined() {
        return kept.any() != null;
    }

    /** Whether this process is among the first so many owners. */
    public boolean isOwned(int copies) {
        return sharing.owners().rankOf(key) < copies;
    }

    /**
     * Copies some spans that every member needs to the local disk, on the caller's thread, unless that has been done.
     *
     * @param owner see {@link LocalDisk#hold}
     * @param wanted ascending and apart; those of the first call count
     * @param whole the object, if the caller has it at hand
     * @return false if there was no room
     */
    public boolean keep(String owner, Supplier<List<Span>> wanted, byte @Nullable [] whole) {
        return isKept()
                || copy(owner, wanted.get(), 0, false, filler -> {
                    if (whole != null) {
                        filler.from(whole);
                    }
                    return fillThroughOwner(filler);
                });
    }

    /** Like {@link #keep}, for an object of which callers want different spans. A copy that lacks some of them grows. */
    public boolean keepAlso(String owner, List<Span> wanted) {
        LocalCopy main = kept.main();
        if (main == null) {
            return keep(owner, () -> wanted, null);
        }
        return wanted.stream().allMatch(span -> main.covers(span.offset(), span.length()))
                || copy(owner, main.spansWith(wanted), 0, false, filler -> {
                    filler.from(main);
                    fillThroughOwner(filler);
                    // So may the earlier copy have been.
                    return hasBorrowed;
                });
    }

    /** Fetches all of a span in few requests side by side, and waits. It reports no failure: a read asks again. */
    public void fetchWhole(Span span) {
        blocks.fetchWhole(span);
    }

    /**
     * Like {@link #keep}, for a large object, of which only its owners keep the {@code wanted} spans. The other members keep
     * the {@code outline} among them, unless they read it often and have room. Returns false if there was no room for the first owner's copy, or for the outline.
     */
    public boolean keepShare(Share share, Supplier<List<Span>> wanted, Supplier<List<Span>> outline) {
        int rank = sharing.owners().rankOf(key);
        int heldAs = Math.min(rank, LocalDisk.RANKS - 1);
        LocalCopy main = kept.main();
        if (main != null) {
            main.file().setRank(isPinned ? heldAs : rank);
            return true;
        }
        isPinned = share.copies == LocalDisk.RANKS
                && rank >= share.copies
                && (recentLoans.getAndSet(0) >= LOANS_BEFORE_COPY || isNeglected(wanted));
        if (rank < share.copies || isPinned) {
            List<Span> spans = wanted.get();
            if (cache.disk.canHold(bytesOf(spans) + (rank == 0 ? share.headroomBytes : 0), heldAs)
                    && copy(
                            share.owner,
                            spans,
                            heldAs,
                            false,
                            filler -> fillFromMembers(filler, RangeRequest.Kind.LOCAL))) {
                return true;
            }
        }
        boolean isAlone = sharing.mostCopies() == 1;
        return !isAlone
                && (isKeptOrOutlined() || copy(share.owner, outline.get(), 0, true, this::fillThroughOwner))
                && rank > 0;
    }

    /** Whether readers here need it, and its owners do not have it, as when they have not opened its table. */
    private boolean isNeglected(Supplier<List<Span>> wanted) {
        if (!wasLacking) {
            return false;
        }
        Borrowing.Want probe = new Borrowing.Want(this, item(wanted.get().get(0).offset(), 1, 1));
        sharing.borrow(RangeRequest.Kind.LOCAL, List.of(probe));
        wasLacking = false;
        return probe.found == null;
    }

    /** Among many members, one fetches for all. A few do better to ask the store at once. */
    private boolean fillThroughOwner(CopyFiller filler) {
        return sharing.owners().addresses().size() > LocalDisk.RANKS
                && !isOwned(1)
                && fillFromMembers(filler, RangeRequest.Kind.READ_THROUGH);
    }

    private boolean fillFromMembers(CopyFiller filler, RangeRequest.Kind kind) {
        return sharing.mayBorrow(location) && filler.fromMembers(sharing, this, kind);
    }

    /** @param beforeStore fills in what it can, and says whether any of that was borrowed */
    private boolean copy(
            String owner, List<Span> spans, int rank, boolean isOutline, Predicate<CopyFiller> beforeStore) {
        if (!LocalCopy.canKeep(spans)) {
            return true;
        }
        LocalCopy copy = LocalCopy.of(cache.disk.newCacheFile(LocalFolder.PATHS, owner), spans);
        copy.file().setRank(rank);
        boolean done = false;
        try {
            if (cache.disk.canHold(bytesOf(spans), rank) && copy.file().extend(bytesOf(spans)) >= 0) {
                CopyFiller filler = new CopyFiller(name, copy, spans);
                filler.from(blocks);
                boolean isBorrowed = beforeStore.test(filler);
                filler.from(store, cache);
                BooleanSupplier publication = () -> kept.publish(copy, isOutline);
                done = isBorrowed ? sharing.publishUnlessDistrusted(location, publication) : publication.getAsBoolean();
            }
            return done;
        } finally {
            if (!done) {
                copy.file().delete();
            }
        }
    }

    private static long bytesOf(List<Span> spans) {
        return spans.stream().mapToLong(Span::length).sum();
    }

    void adopt(CacheFile whole) {
        blocks.adopt(whole);
    }

    void retire() {
        retired = true;
        blocks.drop();
        cache.smallRanges.drop(this);
    }
}
