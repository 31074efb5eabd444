package dev.ledgerline.core.run;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.keys.PostingSorter;
import dev.ledgerline.core.keys.PostingWriter;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.run.codec.BytesVector;
import dev.ledgerline.core.run.codec.LongVector;
import dev.ledgerline.core.run.codec.VectorEncoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows that are already in order as one run. Closing it before {@link #finish} leaves nothing behind.
 *
 * <p>Statistics are encoded straight from the caller's batch and never buffered, so the writer stays small however
 * wide the table is. In return, a block ends with its batch: append thousands of rows at a time. Rows without
 * statistics may come in batches of any size. Not thread-safe.
 */
public final class RunWriter implements AutoCloseable {
    /** Up to here, a writer holds less than the batch that its caller has reserved for. */
    private static final int UNRESERVED_ROWS = 2048;

    private static final long WORKING_BYTES = 2 << 20;
    /** Bounds the directories that a part holds in memory when batches are small. */
    private static final int FULL_PART_BLOCKS = 64;

    private final RunOutput output;
    private final MemoryBudget budget;
    private final Use use;
    private final PostingSorter keys;
    private final VectorEncoder encoder = new VectorEncoder();

    private @Nullable PartWriter part;
    private @Nullable Reservation memory;
    private long appendedRows;

    // The marks of the last batch, and where a further slice of it would start.
    private final LongVector suspects = new LongVector();
    private @Nullable RowBatch markedBatch;
    private int markedRows;
    private int nextSlice;

    RunWriter(RunOutput output, Resources resources, Use use) {
        this.output = output;
        this.budget = resources.memory();
        this.keys = new PostingSorter(resources, use);
        this.use = use;
    }

    /** Appends a whole batch. Paths must ascend, here and from call to call, or it throws. */
    public void append(RowBatch rows) {
        append(rows, null, 0, rows.rows());
    }

    /** Appends the rows {@code order[from, to)}, or {@code [from, to)} without an order. */
    public void append(RowBatch rows, int @Nullable [] order, int from, int to) {

        appendedRows += to - from;
        if (memory == null && appendedRows > UNRESERVED_ROWS) {
            memory = budget.reserve(use, "writing a run", Math.min(WORKING_BYTES, budget.shareBytes(use) / 8));
        }
        appendKeys(rows, order, from, to);
        markSuspects(rows, from, to);
        int next = from;
        while (next < to) {
            PartWriter current = partWithRoom();
            int firstRow = current.entries().rows();
            int end = appendEntries(current.entries(), rows, order, next, to);
            if (!rows.streams().isEmpty()) {
                appendStreams(current, firstRow, rows, order, next);
            }
            next = end;
        }
    }

    /** Gives the next row that is appended some more of its keys, as hashes of five bytes. */
    public void addKeysOfNextRow(int leaf, byte[] hashes, int length) {
        keys.add(leaf, (int) appendedRows, hashes, 0, length);
    }

    /**
     * Takes a column's keys for all rows, already sorted, in place of {@link RowBatch#setKeys}. Close it before {@link #finish}.
     * Any thread may call this.
     */
    public PostingWriter sortedKeys(int leaf) {
        return output.keys().writer(leaf);
    }

    /** Makes the run durable, unless it stays inline. Null if there were no rows. */
    public @Nullable RunRef finish() {
        finishPart(true);
        keys.writeTo(output.keys(), output.rows());
        return output.finish();
    }

    @Override
    public void close() {
        try (output;
                keys) {
            if (part != null) {
                part.close();
            }
        } finally {
            if (memory != null) {
                memory.close();
            }
        }
    }

    private void appendKeys(RowBatch rows, int @Nullable [] order, int from, int to) {
        for (StreamId stream : rows.streams()) {
            if (stream.role() == StreamId.Role.KEYS) {
                BytesVector hashes = rows.bytes(stream);
                for (int i = from; i < to; i++) {
                    int row = order == null ? i : order[i];
                    if (hashes.isPresent(row)) {
                        keys.add(
                                stream.column(),
                                (int) appendedRows - (to - i),
                                hashes.data,
                                hashes.start(row),
                                hashes.length(row));
                    }
                }
            }
        }
    }

    /** Marks a whole batch at its first slice, since rows are compared fastest as they lie. */
    private void markSuspects(RowBatch rows, int from, int to) {
        if (from == 0 || from != nextSlice || rows != markedBatch || rows.rows() != markedRows) {
            suspects.clear();
            Contradictions.in(rows).markSuspects(suspects);
        }
        markedRows = rows.rows();
        markedBatch = to < markedRows ? rows : null;
        nextSlice = to;
    }

    private PartWriter partWithRoom() {
        if (part == null || part.entries().isFull() || part.blockCount() >= FULL_PART_BLOCKS) {
            finishPart(false);
            part = output.nextPart(encoder);
        }
        return part;
    }

    private void finishPart(boolean isLast) {
        try (PartWriter full = part) {
            part = null;
            if (full != null) {
                full.finish(isLast);
            }
        }
    }

    private static int appendEntries(EntryWriter entries, RowBatch rows, int @Nullable [] order, int from, int to) {
        BytesVector paths = rows.paths();
        int next = from;
        while (next < to && !entries.isFull()) {
            int row = order == null ? next : order[next];
            entries.beginRow(paths.data, paths.starts[row], paths.lengths[row]);
            entries.endRow(
                    rows.sizes().get(row),
                    rows.modificationTimes().get(row),
                    (int) rows.flags().get(row),
                    rows.partitionValues(),
                    row);
            next++;
        }
        return next;
    }

    private void appendStreams(PartWriter part, int firstRow, RowBatch rows, int @Nullable [] order, int from) {
        part.addBlocksUpTo(firstRow);
        int endRow = part.entries().rows();
        part.addBlocksUpTo(endRow);
        List<StreamId> streams = new ArrayList<>(rows.streams());
        if (suspects.size() > 0) {
            streams.add(StreamId.SUSPECTS);
            streams.sort(Comparator.comparingInt(StreamId::code));
        }
        for (List<StreamId> some : Band.divide(streams)) {
            Band band = new Band(some, stream -> stream.equals(StreamId.SUSPECTS) ? suspects : rows.vector(stream));
            part.writeBand(band, firstRow, endRow, order, from);
        }
    }
}
