package dev.ledgerline.core.cache;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.disk.LocalFolder;
import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Trace;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * An immutable object as a {@link BlockCache} sees it. Its {@link Blocks} come as they are read, and end with the process.
 * Spans that are {@linkplain #keep kept} are copied to the byte, and outlive it. Thread-safe; a read from the disk takes no
 * lock.
 */
public final class CachedObject {
    /** Passing over a gap of this size costs about as much as another request. */
    private static final int GAP_BYTES = 256 << 10;

    /** An object that has cost this many small requests is worth its blocks, while they push nothing off the disk. */
    private static final int RANGES_BEFORE_BLOCKS = 256;

    private static final int BUFFER_BYTES = 64 << 10;

    /** Some bytes of an object. */
    public record Range(CachedObject object, Span span) {}

    private final Store store;
    private final String name;
    private final String location;
    private final BlockCache.Shared cache;
    private final Blocks blocks;
    private volatile @Nullable LocalCopy kept;
    private volatile boolean retired;

    CachedObject(Store store, String name, String location, int blockBytes, BlockCache.Shared cache) {
        this.store = store;
        this.name = name;
        this.location = location;
        this.cache = cache;
        this.blocks = new Blocks(store, name, blockBytes, cache);
        this.kept = LocalCopy.findKept(cache.disk, location);
    }

    /** Fetches these ranges side by side, and waits. It may leave some out, and reports no failure: a read asks again. */
    public static void fetchAll(List<Range> ranges) {
        Blocks.fetchAll(ranges.stream()
                .filter(range -> !range.object.isKept(range.span))
                .flatMap(range -> range.object.blocks.lacking(range.span))
                .distinct()
                .toList());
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

    private boolean has(Span span) {
        return isKept(span)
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
        cache.smallRanges.add(this, span.offset(), bytes);
        if (cache.smallRanges.count(this) > RANGES_BEFORE_BLOCKS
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
        if (!readKept(offset, into, at, length) && !cache.smallRanges.read(this, offset, into, at, length)) {
            readStored(offset, into, at, length);
        }
    }

    /** Returns false unless all of the range is kept. */
    public boolean readKept(long offset, byte[] into, int at, int length) {
        LocalCopy copy = kept;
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
        if (!isKept(span)) {
            blocks.readAhead(span);
        }
    }

    public boolean isKept() {
        LocalCopy copy = kept;
        return copy != null && !copy.file().isGone();
    }

    private boolean isKept(Span span) {
        LocalCopy copy = kept;
        return copy != null && copy.covers(span.offset(), span.length());
    }

    /**
     * Copies some spans to the local disk, on the caller's thread, unless that has been done.
     *
     * @param owner see {@link LocalDisk#hold}
     * @param wanted ascending and apart; those of the first call count
     * @param whole the object, if the caller has it at hand
     * @return false if there was no room
     */
    public boolean keep(String owner, Supplier<List<Span>> wanted, byte @Nullable [] whole) {
        List<Span> spans = isKept() ? null : wanted.get();
        if (spans == null || !LocalCopy.canKeep(spans)) {
            return true;
        }
        long bytes = spans.stream().mapToLong(Span::length).sum();
        LocalCopy copy = LocalCopy.of(cache.disk.newCacheFile(LocalFolder.PATHS, owner), spans);
        boolean done = false;
        try {
            if (cache.disk.canHold(bytes) && copy.file().extend(bytes) >= 0) {
                fill(copy, spans, whole);
                done = publish(copy);
            }
            return done;
        } finally {
            if (!done) {
                copy.file().delete();
            }
        }
    }

    private void fill(LocalCopy copy, List<Span> spans, byte @Nullable [] whole) {
        if (whole != null) {
            spans.forEach(span -> requireWithin(span, whole.length));
            copy.write(0, whole, whole.length);
            return;
        }
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, copy.file().size())];
        List<Span> lacking = spans.stream()
                .filter(span -> !copyFromBlocks(span, copy, buffer))
                .toList();
        for (Span stretch : Span.joined(lacking, GAP_BYTES)) {
            // Small requests let the log's pass between them.
            for (Span piece : stretch.pieces(IoScheduler.LARGEST_HEDGED_BYTES)) {
                requireWithin(
                        piece,
                        store.stream(name, piece, (offset, bytes, length, size) -> copy.write(offset, bytes, length)));
            }
        }
    }

    private boolean copyFromBlocks(Span span, LocalCopy copy, byte[] buffer) {
        for (Span piece : span.pieces(buffer.length)) {
            if (!blocks.readIfHere(piece.offset(), buffer, 0, (int) piece.length())) {
                return false;
            }
            copy.write(piece.offset(), buffer, (int) piece.length());
        }
        return true;
    }

    private void requireWithin(Span span, long objectBytes) {
        if (span.end() > objectBytes) {
            throw CorruptException.shorterThan(name, span.end());
        }
    }

    private synchronized boolean publish(LocalCopy copy) {
        boolean named = copy.keepFor(location);
        kept = named ? copy : kept;
        return named;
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
