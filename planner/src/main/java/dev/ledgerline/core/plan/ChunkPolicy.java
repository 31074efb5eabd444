package dev.ledgerline.core.plan;

import dev.ledgerline.core.action.RowSizes;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import java.util.concurrent.Semaphore;

/** Decides how many chunks a plan encodes at once and how many files go in each, and holds the memory for them. */
final class ChunkPolicy implements AutoCloseable {
    /** Large enough for the socket, and small enough for a cache and for the collector's ordinary allocation. */
    private static final int CHUNK_BYTES = 192 << 10;

    /** Statistics are decoded a whole block at a time, which only a larger chunk repays. */
    private static final int STATS_CHUNK_BYTES = 2 << 20;

    /** A growing buffer's slack, the columns that a chunk is made from, and the rows that wait. */
    private static final double BYTES_HELD_PER_BYTE = 2.5;

    private static final int STATS_DECODING_BYTES = 1 << 20;
    private static final int GUESSED_FILE_BYTES = 400;

    /** Most tables have a partition column of text or none, and its values are short. */
    private static final int SLACK_FOR_PARTITIONS_BYTES = 1 << 10;

    /** Fewer are not worth another core's waking up. */
    private static final int FEWEST_FILES = 64;

    final boolean hasStatistics;
    private final int chunkBytes;
    private final long bytesPerEncoder;
    private final int mostEncoders;
    private final Reservation memory;
    private final int cores;
    private final Semaphore readAheadKibibytes;
    private int heldKibibytes;
    private int encoders = 1;
    private long fileBytes;
    /** Files without statistics, or with short paths, say little about those that follow. */
    private final long leastFileBytes;

    ChunkPolicy(PlanContext context, RowSizes sizes) {
        hasStatistics = sizes.mostStatsBytes() > 0;
        MemoryBudget budget = context.resources.memory();
        cores = context.resources.cores().count();
        readAheadKibibytes = context.readAheadKibibytes;
        long share = budget.shareBytes(Use.PLAN);
        long decodingBytes = hasStatistics ? Math.min(STATS_DECODING_BYTES, share / 16) + sizes.emptyBatchBytes() : 0;
        chunkBytes = (int)
                Math.min(hasStatistics ? statsChunkBytes(share / 3 / cores - decodingBytes) : CHUNK_BYTES, share / 16);
        fileBytes = GUESSED_FILE_BYTES
                + sizes.mostStatsBytes()
                + Math.max(0, sizes.mostPartitionBytes() - SLACK_FOR_PARTITIONS_BYTES);
        // One file can be larger than a chunk.
        bytesPerEncoder = Math.min(
                budget.limitBytes(Use.PLAN),
                (long) (Math.max(chunkBytes, fileBytes) * BYTES_HELD_PER_BYTE) + decodingBytes);
        mostEncoders = (int) Math.max(1, Math.min(2L * cores, share / 3 / bytesPerEncoder));

        leastFileBytes = fileBytes / 3;
        memory = budget.reserve(Use.PLAN, "a scan plan", bytesPerEncoder);
    }

    /** As large as lets every core work on one. */
    private static long statsChunkBytes(long bytesPerCore) {
        return Math.max(
                STATS_CHUNK_BYTES / 4, Math.min(STATS_CHUNK_BYTES, (long) (bytesPerCore / BYTES_HELD_PER_BYTE)));
    }

    /** How many chunks to make of {@code waitingFiles} now: as many as are useful and memory can be had for. */
    int chunks(long waitingFiles, boolean smallPlan) {
        int most = smallPlan ? Math.min(cores, mostEncoders) : mostEncoders;
        int useful = (int) Math.min(most, divideUp(waitingFiles, Math.min(FEWEST_FILES, mostFiles())));
        for (int wanted = useful; wanted > encoders; wanted /= 2) {
            if (tryGrow(wanted, smallPlan)) {
                encoders = wanted;
            }
        }
        return Math.min(useful, encoders);
    }

    private boolean tryGrow(int wanted, boolean smallPlan) {
        int kibibytes = smallPlan ? 0 : (int) ((wanted - encoders) * bytesPerEncoder / 1024);
        if (!readAheadKibibytes.tryAcquire(kibibytes)) {
            return false;
        }
        if (!memory.tryResize(wanted * bytesPerEncoder)) {
            readAheadKibibytes.release(kibibytes);
            return false;
        }
        heldKibibytes += kibibytes;
        return true;
    }

    int filesPerChunk(long waitingFiles, int chunks) {
        return (int) Math.min(mostFiles(), divideUp(waitingFiles, chunks));
    }

    /** Sizes the next chunks by the last. */
    void noteBytesPerFile(long bytes) {
        fileBytes = Math.max(leastFileBytes, bytes);
    }

    private long mostFiles() {
        return Math.max(1, chunkBytes / fileBytes);
    }

    private static long divideUp(long dividend, long divisor) {
        return (dividend + divisor - 1) / divisor;
    }

    @Override
    public void close() {
        readAheadKibibytes.release(heldKibibytes);
        heldKibibytes = 0;
        memory.close();
    }
}
