package dev.ledgerline.core.cache;

import dev.ledgerline.core.disk.CacheFile;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.runtime.Trace;
import dev.ledgerline.core.store.Span;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The blocks of one object that have been fetched to the local disk. Threads that miss the same block share a request. A
 * reader that moves through the object gets the blocks ahead of it fetched in parallel, in a window as long as the stretch
 * that it has read. Thread-safe.
 */
final class Blocks {
    static final int BLOCK_BYTES = 256 << 10;

    private static final int BLOCKS_PER_REQUEST = 4;
    private static final int LONGEST_WINDOW_BLOCKS = 32;

    /** Fewer in a row are as likely to be one column's minimum and maximum as a sequential reader. */
    private static final int SEQUENTIAL_FROM_BLOCKS = 3;

    /** What is fetched at once must not push itself out before it is read. */
    private static final int ROOM_BYTES_PER_FETCHED_BYTE = 16;

    record Block(Blocks of, int number) {}

    private final Store store;
    private final String name;
    final int blockBytes;
    private final BlockCache.Shared cache;

    /** The request that is bringing each block. Guarded by this. */
    private final Map<Integer, Fetch> fetches = new HashMap<>();

    private volatile @Nullable LocalCopy copy;

    /** The object has no byte from here on. */
    private volatile long end = LocalCopy.CACHEABLE_BYTES;

    // The blocks that the latest reads have passed through in a row. A race only spoils a guess.
    private int stretchFirst;
    private int stretchLast = -1;

    Blocks(Store store, String name, int blockBytes, BlockCache.Shared cache) {
        this.blockBytes = blockBytes;
        this.store = store;
        this.name = name;
        this.cache = cache;
    }

    static void fetchAll(List<Block> lacking) {
        if (!lacking.isEmpty()) {
            BlockCache.Shared cache = lacking.get(0).of.cache;
            long most = cache.disk.spareRoom() / ROOM_BYTES_PER_FETCHED_BYTE / lacking.get(0).of.blockBytes;
            Trace.run(
                    Phase.STORE,
                    () -> cache.fetchers.forEach(
                            (int) Math.min(most, lacking.size()),
                            i -> lacking.get(i).of.fetchQuietly(lacking.get(i).number, 1)));
        }
    }

    Stream<Block> lacking(Span span) {
        return IntStream.range(blockOf(Math.max(0, span.offset())), blockAfter(span.end()))
                .filter(block -> !has(block))
                .mapToObj(block -> new Block(this, block));
    }

    /** Returns false if the disk has no room or the object ends early, so that the caller must ask the store itself. */
    boolean read(long offset, byte[] into, int at, int length) {
        if (length == 0 || offset < 0 || offset > end - length) {
            return false;
        }
        int first = blockOf(offset);
        int last = blockOf(offset + length - 1);
        if (readIfHere(offset, into, at, length)) {
            followReader(first, last);
            return true;
        }
        readAhead(first + BLOCKS_PER_REQUEST, last + 1);
        followReader(first, last);
        for (int block = first; block <= last; block++) {
            Fetch other = fetch(block, Math.min(BLOCKS_PER_REQUEST, last + 1 - block));
            if (other != null) {
                StoreWaits.announce();
                Trace.run(Phase.STORE, () -> cache.platform.acquire(other.done, other.ioClass.deadline()));
            }
            if (!has(block)) {
                return false;
            }
        }
        return readIfHere(offset, into, at, length);
    }

    boolean readIfHere(long offset, byte[] into, int at, int length) {
        LocalCopy here = copy;
        return here != null && here.read(offset, into, at, length);
    }

    void readAhead(Span span) {
        readAhead(blockOf(Math.max(0, span.offset())), blockAfter(span.end()));
    }

    void fetchWhole(Span span) {
        int first = blockOf(span.offset());
        int after = blockAfter(span.end());
        int requests = (after - first + BLOCKS_PER_REQUEST - 1) / BLOCKS_PER_REQUEST;
        Trace.run(
                Phase.STORE,
                () -> cache.fetchers.forEach(requests, i -> {
                    int from = first + i * BLOCKS_PER_REQUEST;
                    fetchQuietly(from, Math.min(BLOCKS_PER_REQUEST, after - from));
                }));
    }

    synchronized void adopt(CacheFile whole) {
        drop();
        end = Math.min(whole.size(), LocalCopy.CACHEABLE_BYTES);
        copy = LocalCopy.of(whole, List.of(new Span(0, end)));
    }

    void drop() {
        LocalCopy here = copy;
        if (here != null) {
            here.file().delete();
        }
    }

    /** What is merely present does not count as read: reads among the paths would then pull in the statistics behind them. */
    private void followReader(int first, int last) {
        int before = stretchLast;
        if (first == before && last == before) {
            return;
        }
        stretchFirst = first == before || first == before + 1 ? stretchFirst : first;
        stretchLast = last;
        int ahead = Math.min(last - stretchFirst, LONGEST_WINDOW_BLOCKS);
        if (ahead >= SEQUENTIAL_FROM_BLOCKS) {
            readAhead(last + 1, (last + ahead + BLOCKS_PER_REQUEST) / BLOCKS_PER_REQUEST * BLOCKS_PER_REQUEST);
        }
    }

    /** A block is claimed only when its fetch begins, so no reader waits for work that is still in the queue. */
    private void readAhead(int from, int to) {
        int block = from;
        while (block < Math.min(to, blockAfter(end))) {
            int first = block;
            boolean wanted = isUnclaimed(first);
            int count = wanted ? Math.min(BLOCKS_PER_REQUEST, to - first) : 1;
            if (wanted) {
                cache.readers().offer(() -> fetchQuietly(first, count));
            }
            block += count;
        }
    }

    private void fetchQuietly(int first, int count) {
        try {
            for (int block = first; block < first + count; block++) {
                fetch(block, first + count - block);
            }
        } catch (RuntimeException failure) {
            // A reader that needs these blocks asks for them itself, and hears what is wrong.
            LoggerFactory.getLogger(Blocks.class).debug("Could not read ahead in {}", name, failure);
        }
    }

    /** Fetches up to {@code most} absent blocks in a row, or returns the fetch of another thread that brings the first. */
    private @Nullable Fetch fetch(int first, int most) {
        // With spills taking the disk, a block would be fetched only to be thrown away.
        if (has(first) || cache.disk.spareRoom() <= 2L * BLOCKS_PER_REQUEST * blockBytes) {
            return null;
        }
        Fetch own;
        synchronized (this) {
            int count = 0;
            while (count < most && isUnclaimed(first + count)) {
                count++;
            }
            if (count == 0) {
                return has(first) ? null : fetches.get(first);
            }
            own = new Fetch(currentCopy().file(), first, count);
            IntStream.range(first, first + count).forEach(block -> fetches.put(block, own));
        }
        own.run();
        return null;
    }

    /** The foreground does not count on a fetch of the background, which may be held back. */
    private synchronized boolean isUnclaimed(int block) {
        Fetch other = fetches.get(block);
        return !has(block)
                && (other == null
                        || (other.ioClass.isBackground() && !IoClass.current().isBackground()));
    }

    private synchronized LocalCopy currentCopy() {
        LocalCopy here = copy;
        if (here == null || here.file().isGone()) {
            here = LocalCopy.of(cache.disk.newCacheFile(), List.of());
            copy = here;
        }
        return here;
    }

    /** Also true past the object's end, where there is nothing to fetch. */
    private boolean has(int block) {
        LocalCopy here = copy;
        long offset = (long) block * blockBytes;
        return offset >= end || (here != null && here.covers(offset, 1));
    }

    private int blockOf(long offset) {
        return (int) (Math.min(offset, LocalCopy.CACHEABLE_BYTES) / blockBytes);
    }

    private int blockAfter(long end) {
        return blockOf(end + blockBytes - 1);
    }

    /** One request for some blocks, which streams into room at the file's end. */
    private final class Fetch implements Store.Sink {
        final IoClass ioClass = IoClass.current();
        final Semaphore done = new Semaphore(0);

        private final CacheFile file;
        private final long offset;
        private long length;
        private @Nullable Long position;

        Fetch(CacheFile file, int first, int count) {
            this.file = file;
            this.offset = (long) first * blockBytes;
            this.length = (long) count * blockBytes;
        }

        void run() {
            try {
                arrived(store.stream(name, new Span(offset, length), this));
            } finally {
                synchronized (Blocks.this) {
                    fetches.values().removeIf(this::equals);
                }
                done.release(Integer.MAX_VALUE);
            }
        }

        @Override
        public void accept(long from, byte[] bytes, int count, long objectBytes) {
            if (position == null) {
                length = Math.min(length, objectBytes - offset);
                position = file.extend(length);
            }
            if (position >= 0) {
                file.write(position + from - offset, ByteBuffer.wrap(bytes, 0, count));
            }
        }

        private void arrived(long objectBytes) {
            synchronized (Blocks.this) {
                end = Math.min(end, objectBytes);
                LocalCopy here = currentCopy();
                if (position == null || position < 0 || here.file() != file) {
                    return;
                }
                for (Span block : new Span(offset, length).pieces(blockBytes)) {
                    here = here.covers(block.offset(), 1) ? here : here.with(block, position + block.offset() - offset);
                }
                copy = here;
            }
        }
    }
}
