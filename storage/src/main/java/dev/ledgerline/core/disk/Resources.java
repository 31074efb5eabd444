package dev.ledgerline.core.disk;

import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.SteadyClock;
import java.nio.file.Path;

/** What one process has, for all its tables together. */
public record Resources(
        Platform platform,
        SteadyClock clock,
        Cores cores,
        MemoryBudget memory,
        Cache cache,
        Allowance replays,
        Allowance slotsAhead,
        Allowance largeSlots,
        Allowance restores,
        LocalDisk disk,
        IoScheduler io)
        implements AutoCloseable {

    /** The rest is for the collector to work in, and for what is not counted: libraries and short-lived objects. */
    private static final int COUNTED_PERCENT = 75;

    /** The libraries' own objects, which in a small heap do not fit in what is not counted. */
    private static final long FIXED_BYTES = 6L << 20;

    /** Buffers come first in a small heap. In a large one, the cache makes better use of more. */
    private static final long BUFFERS_FIRST_BYTES = 64L << 20;

    /** Each thread has a stack and small buffers that nothing reserves, so a small heap cannot serve many. */
    private static final long HEAP_BYTES_PER_THREAD = 12L << 20;

    private static final long HEAP_BYTES_PER_STORE_THREAD = 5L << 20;
    private static final int MOST_STORE_THREADS = 96;
    private static final long HEAP_BYTES_PER_CALL = 2L << 20;

    /** Leaves the log room for its slots in flight, their hedges and the reads of the marker. */
    private static final int FEWEST_CALLS = 48;

    /** The launcher leaves room outside the heap for this many threads, beside those of the calls. */
    private static final long HEAP_BYTES_PER_SHARED_THREAD = 3L << 19;

    private static final int FEWEST_SHARED_THREADS = 60;

    private static final int ALWAYS_AFFORDABLE_THREADS = 4;

    /** Takes {@code heapBytes} as the part of the heap that is the core's. */
    public static Resources open(long heapBytes, Path localDir, long spillCapBytes) {
        LocalDisk disk = LocalDisk.open(localDir, spillCapBytes);
        return ofProcess(heapBytes, disk);
    }

    /** For tools: spills go to a new temporary directory, which closing removes. */
    public static Resources temporary(long heapBytes, long spillCapBytes) {
        LocalDisk disk = LocalDisk.temporary(spillCapBytes);
        return ofProcess(heapBytes, disk);
    }

    /** Divides a heap between the budget and the cache. */
    public static Resources of(Platform platform, Cores cores, long heapBytes, LocalDisk disk) {
        return of(platform, cores, heapBytes, disk, new IoScheduler(platform));
    }

    /** Each call in flight holds a thread, so a small heap allows fewer. */
    private static Resources ofProcess(long heapBytes, LocalDisk disk) {
        int calls = (int) Math.min(IoScheduler.MOST_CALLS, Math.max(FEWEST_CALLS, heapBytes / HEAP_BYTES_PER_CALL));
        Platform platform =
                Platform.system((int) Math.max(FEWEST_SHARED_THREADS, heapBytes / HEAP_BYTES_PER_SHARED_THREAD));
        return of(platform, coresFor(heapBytes, platform), heapBytes, disk, new IoScheduler(platform, calls));
    }

    private static Resources of(Platform platform, Cores cores, long heapBytes, LocalDisk disk, IoScheduler io) {
        long counted = heapBytes * COUNTED_PERCENT / 100 - Math.min(FIXED_BYTES, heapBytes / 16);
        long budget = Math.min(counted * 5 / 9, BUFFERS_FIRST_BYTES + counted * 2 / 5);
        Cache cache = new Cache(counted - budget, platform);
        return new Resources(
                platform,
                new SteadyClock(platform),
                cores,
                new MemoryBudget(budget, platform),
                cache,
                new Allowance("reads of older versions", counted / 8, platform, cache.newLoan()::resize),
                new Allowance("slots read ahead", counted / 10, platform, cache.newLoan()::resize),
                // These two take the most that they may need, and borrow from the cache what they do need.
                new Allowance("reading large commits", counted / 6, platform),
                new Allowance("restores", counted / 6, platform),
                disk,
                io);
    }

    private static Cores coresFor(long heapBytes, Platform platform) {
        return Cores.pool(
                threadsFor(heapBytes, Runtime.getRuntime().availableProcessors()),
                (int) Math.min(MOST_STORE_THREADS, heapBytes / HEAP_BYTES_PER_STORE_THREAD),
                platform);
    }

    /** One for each processor, as far as the heap allows. */
    static int threadsFor(long heapBytes, int processors) {
        return (int) Math.min(processors, Math.max(ALWAYS_AFFORDABLE_THREADS, heapBytes / HEAP_BYTES_PER_THREAD));
    }

    @Override
    public void close() {
        cores.close();
        disk.close();
    }
}
