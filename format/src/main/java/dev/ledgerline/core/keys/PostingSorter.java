package dev.ledgerline.core.keys;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Turns the keys of rows, which come in the order of the rows, into an index. It sorts in memory as far as the budget has
 * room to spare, and spills beyond that. Not thread-safe.
 */
public final class PostingSorter implements AutoCloseable {
    /** What is left of a positive number beside a hash. */
    private static final int ROW_BITS = Long.SIZE - 1 - KeyHash.BITS;
    /** A posting, and its place in the sort. */
    private static final int BYTES_PER_POSTING = 2 * Long.BYTES;

    private static final int FIRST_POSTINGS = 1024;
    /** Up to here it is one of the small, short-lived things that nothing counts. */
    private static final long UNRESERVED_BYTES = 64 << 10;

    private static final long LEAST_BYTES = 512 << 10;
    private static final long MOST_BYTES = 128 << 20;
    private static final int PART_OF_SHARE = 4;

    private static final class Column {
        final RoaringBitmap rowsWithKeys = new RoaringBitmap();
        final List<KeyIndex> spilled = new ArrayList<>();
        /** Each is a hash, and then the row counted from {@link #firstRow}. */
        long[] postings = {};

        int count;
        int firstRow;
    }

    private final Resources resources;
    private final Use use;
    private final ScratchIndexes scratch;
    private final SortedMap<Integer, Column> columns = new TreeMap<>();
    private @Nullable Reservation memory;
    private long heldBytes;

    public PostingSorter(Resources resources, Use use) {
        this.resources = resources;
        this.use = use;
        this.scratch = new ScratchIndexes(resources);
    }

    /** Takes some or all of a row's keys, as hashes of {@link KeyHash#BYTES} each, in any order. There may be none. */
    public void add(int number, int row, byte[] hashes, int offset, int length) {
        Column column = columns.computeIfAbsent(number, absent -> new Column());
        column.rowsWithKeys.add(row);
        if ((row - column.firstRow) >>> ROW_BITS != 0) {
            spill(number, column);
            column.firstRow = row;
        }
        for (int at = offset; at < offset + length; at += KeyHash.BYTES) {
            if (column.count == column.postings.length) {
                makeRoom(number, column);
            }
            column.postings[column.count++] = KeyHash.get(hashes, at) << ROW_BITS | (row - column.firstRow);
        }
    }

    /** Call it once, with the number of the run's rows. */
    public void writeTo(KeyOutput out, int rows) {
        columns.forEach((number, column) -> {
            if (column.spilled.isEmpty()) {
                drain(number, column, out);
            } else {
                spill(number, column);
            }
            column.postings = new long[0];
            out.setRowsWithKeys(number, column.rowsWithKeys);
        });
        columns.forEach((number, column) -> {
            if (!column.spilled.isEmpty()) {
                new IndexMerger(resources, number, rows, heldBytes, true, visitor -> {})
                        .mergeRenumbered(column.spilled, out);
            }
        });
    }

    @Override
    public void close() {
        columns.clear();
        scratch.close();
        if (memory != null) {
            memory.close();
        }
    }

    private void makeRoom(int number, Column column) {
        int more = Math.max(FIRST_POSTINGS, column.count);
        if (tryHold(heldBytes + (long) BYTES_PER_POSTING * more)) {
            heldBytes += (long) BYTES_PER_POSTING * more;
            column.postings = Arrays.copyOf(column.postings, column.count + more);
        } else if (2L * BYTES_PER_POSTING * column.count * columns.size() >= heldBytes) {
            spill(number, column);
        } else {
            // Other columns hold nearly all of the memory, so all begin anew.
            columns.forEach(this::spill);
            columns.values().forEach(each -> each.postings = new long[0]);
            heldBytes = 0;
            makeRoom(number, column);
        }
    }

    private boolean tryHold(long bytes) {
        if (bytes <= UNRESERVED_BYTES) {
            return true;
        }
        long most = Math.min(MOST_BYTES, resources.memory().shareBytes(use) / PART_OF_SHARE);
        if (memory == null) {
            memory = resources.memory().reserve(use, "sorting keys", Math.min(LEAST_BYTES, most));
        }
        // Asking for more, and giving it back, shows that other writers still have room.
        return bytes <= memory.bytes() || (bytes <= most && memory.tryResize(bytes + most) && memory.tryResize(bytes));
    }

    private void spill(int number, Column column) {
        if (column.count > 0) {
            column.spilled.add(scratch.write(number, out -> drain(number, column, out)));
        }
    }

    private static void drain(int number, Column column, KeyOutput out) {
        new LongSort().sort(column.postings, column.count, Long.MAX_VALUE);
        try (PostingWriter writer = out.writer(number)) {
            writer.addAll(column.postings, column.count, ROW_BITS, 0, column.firstRow);
        }
        column.count = 0;
    }
}
