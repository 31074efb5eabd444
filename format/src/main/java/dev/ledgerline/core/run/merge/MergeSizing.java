package dev.ledgerline.core.run.merge;

import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.codec.RunFormat;
import java.util.List;

/**
 * How one pass of a merge spends its three quarters of a share: up to a third of that on inputs, the rest on workers.
 *
 * @param partRows the most rows in a part that it writes
 */
record MergeSizing(long totalBytes, long inputBytes, int workers, int partRows) {
    /** The plan and the part's filters. */
    private static final int KEY_BYTES_PER_ROW = 20;
    /** One vector of each kind, and their text. */
    private static final int STATISTICS_BYTES_PER_ROW = 92;
    /** Workers take turns at the keys. Without statistics, a second only covers the first's wait for the store. */
    private static final int MOST_KEY_WORKERS = 2;
    /** Output, read and codec buffers, for blocks of full size. */
    private static final int WORKER_BUFFER_BYTES = 1 << 20;

    private static final int SPARSE_ONE_IN = 16;
    private static final int SPARSE_PARTS_PER_WORKER = 4;
    private static final int FEWEST_SPARSE_PART_ROWS = 64;
    /** An input holds its footer decoded, which in a wide table is more than all its buffers. */
    private static final int FOOTER_BYTES_PER_BYTE = 5;

    /** A stream's directory in the part that is being written, and its entry for each block. */
    private static final int DIRECTORY_BYTES = 500;

    private static final int DIRECTORY_BYTES_PER_BLOCK = 60;

    private static final int INLINE_INPUT_BYTES = 1 << 10;
    private static final int ROOMY_INPUT_BYTES = 256 << 10;

    static MergeSizing of(List<MaskedRun> inputs, long shareBytes, int mostWorkers) {
        int streams = inputs.stream()
                .map(input -> input.run().streams().size())
                .filter(count -> count > 0)
                .findFirst()
                .orElse(0);
        boolean hasStatistics = streams > 0;
        int rowBytes = KEY_BYTES_PER_ROW + (hasStatistics ? STATISTICS_BYTES_PER_ROW : 0);
        int usefulWorkers = hasStatistics ? mostWorkers : Math.min(mostWorkers, MOST_KEY_WORKERS);
        long wantedBytes = inputs.stream().mapToLong(MergeSizing::roomyBytes).sum();
        long inputBytes = Math.min(wantedBytes, inputAllowance(shareBytes));
        long workBytes = allowance(shareBytes) - inputBytes;
        long affordableBlocks = Math.max(1, (workBytes - WORKER_BUFFER_BYTES) / rowBytes / RunFormat.BLOCK_ROWS);
        long rows = Math.max(1, inputs.stream().mapToLong(MaskedRun::liveRows).sum());
        long wantedRows = hasStatistics ? wantedPartRows(inputs, rows, mostWorkers) : rows;
        int partRows =
                (int) Math.min(Math.min(wantedRows, RunFormat.PART_ROWS), affordableBlocks * RunFormat.BLOCK_ROWS);
        long parts = (rows + partRows - 1) / partRows;
        long workers = Math.max(
                1, Math.min(Math.min(usefulWorkers, parts), workBytes / workerBytes(partRows, rowBytes, streams)));
        // A small share cannot pay for even one worker on a very wide table.
        long totalBytes =
                Math.min(inputBytes + workers * workerBytes(partRows, rowBytes, streams), allowance(shareBytes));
        return new MergeSizing(totalBytes, inputBytes, (int) workers, partRows);
    }

    /** A few rows of large runs, as a restore takes, cost a block each. Smaller parts let all workers share that. */
    private static long wantedPartRows(List<MaskedRun> inputs, long liveRows, int workers) {
        long storedRows = inputs.stream().mapToLong(input -> input.run().rows()).sum();
        boolean isSparse = workers > 1 && storedRows > Math.max(RunFormat.PART_ROWS, SPARSE_ONE_IN * liveRows);
        return isSparse ? Math.max(FEWEST_SPARSE_PART_ROWS, liveRows / workers / SPARSE_PARTS_PER_WORKER) : liveRows;
    }

    static long allowance(long shareBytes) {
        return shareBytes * 3 / 4;
    }

    static long inputAllowance(long shareBytes) {
        return shareBytes / 4;
    }

    static long leastBytes(MaskedRun input) {
        RunRef ref = input.run().ref();
        return ref.isInline()
                ? INLINE_INPUT_BYTES
                : Math.max(KeyMerge.INPUT_BYTES, (long) FOOTER_BYTES_PER_BYTE * ref.footerLength());
    }

    private static long roomyBytes(MaskedRun input) {
        RunRef ref = input.run().ref();
        return leastBytes(input) + (ref.isInline() ? 0 : Math.min(ROOMY_INPUT_BYTES, ref.bytes()));
    }

    private static long workerBytes(int partRows, int rowBytes, int streams) {
        long buffers = (long) WORKER_BUFFER_BYTES * Math.min(partRows, RunFormat.BLOCK_ROWS) / RunFormat.BLOCK_ROWS;
        long directoryBytes =
                DIRECTORY_BYTES + (long) DIRECTORY_BYTES_PER_BLOCK * RunFormat.groups(partRows, RunFormat.BLOCK_ROWS);
        return buffers + (long) rowBytes * partRows + streams * directoryBytes;
    }
}
