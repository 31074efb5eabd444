package dev.ledgerline.core.keys;

import dev.ledgerline.api.KeyHash;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.Cores;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * Merges the indexes of one column within a given amount of memory.
 *
 * <p>Postings come in the order of their hashes, so renumbering their rows takes a table with four bytes for each row of
 * the inputs. If those tables and the inputs' buffers do not fit at once, pieces that do are first merged to the local
 * disk. That happens for one range of hashes at a time, so that it needs only a part of the spill cap.
 */
public final class IndexMerger {
    private static final int PART_OF_SPILL_CAP = 8;
    private static final long LEAST_POSTINGS_PER_WORKER = 1 << 21;
    /** Two inputs must fit with their tables, or a merge could not advance. */
    private static final long LEAST_BYTES = 512 << 10;

    private static final int RENUMBERED = -1;

    /** The rows {@code [firstRow, firstRow + rows)} of an input, or an index whose rows are {@link #RENUMBERED}. */
    private record Piece(KeyIndex index, int input, int firstRow, int rows) {
        Piece(KeyIndex renumbered) {
            this(renumbered, RENUMBERED, 0, 0);
        }

        long tableBytes() {
            return (long) Integer.BYTES * rows;
        }

        long bytes() {
            return tableBytes() + PostingMerge.inputBytes(index);
        }
    }

    private final Resources resources;
    private final int column;
    private final int rows;
    private final long allowanceBytes;
    private final boolean isBackground;
    private final Renumbering renumbering;
    private final BitSet rowsWithKeys = new BitSet();

    /**
     * @param rows of the output
     * @param allowanceBytes what the caller has reserved for this
     * @param isBackground whether to stay on the caller's thread and give way to urgent work
     */
    public IndexMerger(
            Resources resources,
            int column,
            int rows,
            long allowanceBytes,
            boolean isBackground,
            Renumbering renumbering) {
        this.resources = resources;
        this.column = column;
        this.rows = rows;
        this.allowanceBytes = Math.max(LEAST_BYTES, allowanceBytes - bitmapBytes(rows));
        this.isBackground = isBackground;
        this.renumbering = renumbering;
    }

    /** The memory with which a merge takes one pass on up to {@code threads}. */
    public static long wantedBytes(List<KeyIndex> inputs, int rows, int threads) {
        List<Piece> pieces = cut(inputs, Integer.MAX_VALUE);
        return bitmapBytes(rows)
                + sum(pieces, Piece::tableBytes)
                + usefulWorkers(pieces, threads) * workerBytes(pieces);
    }

    /** Call it once. */
    public void merge(List<KeyIndex> inputs, KeyOutput out) {
        List<Piece> whole = cut(inputs, Integer.MAX_VALUE);
        List<Piece> pieces = fitting(whole) == whole.size() && sum(whole, Piece::bytes) <= allowanceBytes
                ? whole
                : cut(inputs, (int) (allowanceBytes / 3 / Integer.BYTES));
        mergePieces(pieces, out);
        out.setRowsWithKeys(column, BitSetUtil.bitmapOf(rowsWithKeys));
    }

    /** For indexes whose rows are numbered as in the output. */
    void mergeRenumbered(List<KeyIndex> inputs, KeyOutput out) {
        mergePieces(inputs.stream().map(Piece::new).toList(), out);
    }

    /** The rows with keys, as they are gathered and as they are handed on. */
    private static long bitmapBytes(int rows) {
        return 2L * rows / Byte.SIZE;
    }

    private static List<Piece> cut(List<KeyIndex> inputs, int mostRows) {
        List<Piece> pieces = new ArrayList<>();
        for (int input = 0; input < inputs.size(); input++) {
            KeyIndex index = inputs.get(input);
            for (long first = 0; index.exists() && first < index.rows(); first += mostRows) {
                pieces.add(new Piece(index, input, (int) first, (int) Math.min(mostRows, index.rows() - first)));
            }
        }
        return pieces;
    }

    private void mergePieces(List<Piece> pieces, KeyOutput out) {
        long spilledBytes = fitting(pieces) == pieces.size()
                ? 0
                : sum(pieces, piece -> piece.firstRow == 0 ? piece.index.bytes() : 0);
        long ranges = 1 + spilledBytes * PART_OF_SPILL_CAP / resources.disk().capBytes();
        for (long range = 0; range < ranges; range++) {
            mergeRange(pieces, KeyHash.END * range / ranges, KeyHash.END * (range + 1) / ranges, out);
        }
    }

    private void mergeRange(List<Piece> pieces, long firstHash, long endHash, KeyOutput out) {
        List<Piece> queue = new ArrayList<>(pieces);
        try (ScratchIndexes scratch = new ScratchIndexes(resources)) {
            while (fitting(queue) < queue.size()) {
                List<Piece> group = queue.subList(0, fitting(queue));
                KeyIndex merged = scratch.write(column, spill -> pass(group, firstHash, endHash, spill));
                group.forEach(piece -> scratch.delete(piece.index));
                group.clear();
                queue.add(new Piece(merged));
            }
            pass(queue, firstHash, endHash, out);
        }
    }

    /** How many of the first pieces one pass can take. */
    private int fitting(List<Piece> pieces) {
        long bytes = PostingMerge.OUTPUT_BYTES;
        for (int count = 0; count < pieces.size(); count++) {
            bytes += pieces.get(count).bytes();
            if (count >= 2 && bytes > allowanceBytes) {
                return count;
            }
        }
        return pieces.size();
    }

    private void pass(List<Piece> pieces, long firstHash, long endHash, KeyOutput out) {
        List<PostingMerge.Input> inputs = withTables(pieces);
        Cores cores = resources.cores();
        long affordable = (allowanceBytes - sum(pieces, Piece::tableBytes)) / workerBytes(pieces);
        int workers =
                (int) Math.max(1, Math.min(affordable, usefulWorkers(pieces, isBackground ? 1 : cores.count() + 1)));
        long span = endHash - firstHash;
        cores.forEachBlocking(workers, worker -> {
            try (PostingWriter writer = out.writer(column)) {
                new PostingMerge(
                                inputs,
                                rows,
                                firstHash + span * worker / workers,
                                firstHash + span * (worker + 1) / workers)
                        .writeTo(writer, cores::yieldToUrgent);
            }
        });
    }

    private List<PostingMerge.Input> withTables(List<Piece> pieces) {
        List<PostingMerge.Input> inputs = new ArrayList<>();
        List<List<PostingMerge.Input>> byInput = new ArrayList<>();
        for (Piece piece : pieces) {
            int[] table = piece.input == RENUMBERED ? null : new int[piece.rows];
            inputs.add(new PostingMerge.Input(piece.index, piece.firstRow, table));
            if (table != null) {
                Arrays.fill(table, -1);
                while (byInput.size() <= piece.input) {
                    byInput.add(new ArrayList<>());
                }
                byInput.get(piece.input).add(inputs.get(inputs.size() - 1));
            }
        }
        if (!byInput.isEmpty()) {
            renumbering.forEach((input, row, newRow) -> {
                for (int i = 0; input < byInput.size() && i < byInput.get(input).size(); i++) {
                    byInput.get(input).get(i).renumber(row, newRow);
                }
            });
        }
        inputs.removeIf(input -> input.newRows() != null && !noteRowsWithKeys(input, input.newRows()));
        return inputs;
    }

    /** Returns whether there are any. */
    private boolean noteRowsWithKeys(PostingMerge.Input input, int[] newRows) {
        RoaringBitmap without = input.index().rowsWithoutKeys();
        boolean hasAny = false;
        for (int i = 0; i < newRows.length; i++) {
            if (newRows[i] >= 0 && !without.contains(input.firstRow() + i)) {
                rowsWithKeys.set(newRows[i]);
                hasAny = true;
            }
        }
        return hasAny;
    }

    private static long usefulWorkers(List<Piece> pieces, int threads) {
        return Math.min(threads, 1 + sum(pieces, piece -> piece.index.count()) / LEAST_POSTINGS_PER_WORKER);
    }

    private static long workerBytes(List<Piece> pieces) {
        return PostingMerge.OUTPUT_BYTES + sum(pieces, piece -> PostingMerge.inputBytes(piece.index));
    }

    private static long sum(List<Piece> pieces, ToLongFunction<Piece> measure) {
        return pieces.stream().mapToLong(measure).sum();
    }
}
