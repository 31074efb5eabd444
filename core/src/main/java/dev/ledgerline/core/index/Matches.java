package dev.ledgerline.core.index;

import dev.ledgerline.core.run.ByteSource;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.store.CorruptException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows that a search found. As far as there is room, it lists where in the leaves their entries are, and holds
 * those leaves too. Once it has been narrowed, threads may read it side by side.
 */
public final class Matches {
    /** A row and its place, with the slack of growing arrays. */
    private static final int BYTES_PER_MATCH = 8;

    private static final int BYTES_PER_LEAF = 32;

    /** The memory that a plan has for its searches. */
    public interface Room {
        boolean tryList(int bytes);

        boolean tryHoldLeaf(int bytes);
    }

    private final ColumnIndex index;
    private final Room room;
    private @Nullable RoaringBitmap unlisted;
    private int[] rows = {};
    private byte[] places = {};
    private int count;

    // For each leaf: where it is stored, its bytes if they are held, and where its matches end.
    private long[] addresses = new long[4];
    private byte[] @Nullable [] held = new byte[4][];
    private int[] ends = new int[4];
    private int leaves;

    Matches(ColumnIndex index, Room room) {
        this.index = index;
        this.room = room;
    }

    void add(Leaf leaf, int found, long address, ByteSource page) {
        if (found == 0) {
            return;
        }
        if (unlisted == null && room.tryList(BYTES_PER_LEAF + found * BYTES_PER_MATCH)) {
            byte[] copy = room.tryHoldLeaf(page.remaining())
                    ? Arrays.copyOfRange(page.bytes, page.position, page.limit + ByteSource.SLACK_BYTES)
                    : null;
            list(leaf, found, address, copy);
        } else {
            unlisted = unlisted == null ? new RoaringBitmap() : unlisted;
            unlisted.addN(leaf.rows, 0, found);
        }
    }

    void addHeld(Leaf leaf, int found, byte[] page) {
        if (found > 0) {
            list(leaf, found, 0, page);
        }
    }

    private void list(Leaf leaf, int found, long address, byte @Nullable [] page) {
        if (count + found > rows.length) {
            rows = Arrays.copyOf(rows, count + count / 2 + found);
            places = Arrays.copyOf(places, rows.length);
        }
        if (leaves == ends.length) {
            addresses = Arrays.copyOf(addresses, 2 * leaves);
            held = Arrays.copyOf(held, 2 * leaves);
            ends = Arrays.copyOf(ends, 2 * leaves);
        }
        System.arraycopy(leaf.rows, 0, rows, count, found);
        for (int i = 0; i < found; i++) {
            places[count + i] = (byte) leaf.places[i];
        }
        count += found;
        addresses[leaves] = address;
        held[leaves] = page;
        ends[leaves++] = count;
    }

    /** How many are listed. */
    public int count() {
        return count;
    }

    /** The rows for which there was no room in the list, for the caller to own. */
    public RoaringBitmap takeUnlisted() {
        RoaringBitmap taken = unlisted == null ? new RoaringBitmap() : unlisted;
        unlisted = null;
        return taken;
    }

    public RoaringBitmap listedRows() {
        return RoaringBitmap.bitmapOfUnordered(Arrays.copyOf(rows, count));
    }

    /** Drops the listed rows that are dead. */
    public void removeDead(RowMask dead) {
        if (count > 0 && dead != RowMask.NONE) {
            dead.strikeOut(rows, count);
            closeGaps();
        }
    }

    /** Keeps only the listed rows that are wanted, and takes those out of {@code wanted}. */
    public void takeFrom(RoaringBitmap wanted) {
        for (int i = 0; i < count; i++) {
            rows[i] = wanted.checkedRemove(rows[i]) ? rows[i] : RowMask.STRUCK_OUT;
        }
        closeGaps();
    }

    private void closeGaps() {
        int kept = 0;
        int keptLeaves = 0;
        for (int leaf = 0, i = 0; leaf < leaves; leaf++) {
            int before = kept;
            for (int end = ends[leaf]; i < end; i++) {
                int row = rows[i];
                rows[kept] = row;
                places[kept] = places[i];
                kept += ~row >>> (Integer.SIZE - 1);
            }
            if (kept > before) {
                addresses[keptLeaves] = addresses[leaf];
                held[keptLeaves] = held[leaf];
                ends[keptLeaves++] = kept;
            }
        }
        count = kept;
        leaves = keptLeaves;
    }

    /** Adds the listed entries {@code [from, to)}. If a leaf has been damaged since the search, the run supplies them. */
    public void read(Run run, int from, int to, IndexReader reader, EntryBatch into) {
        int before = into.count();
        try {
            readLeaves(from, to, reader, into);
        } catch (CorruptException damage) {
            index.noteDamage(damage);
            into.addRows(
                    run, RoaringBitmap.bitmapOfUnordered(Arrays.copyOfRange(rows, from + into.count() - before, to)));
        }
        into.endStretch(run);
    }

    private void readLeaves(int from, int to, IndexReader reader, EntryBatch into) {
        PageReader.Visitor visitor = (leaf, page) -> reader.leaf.readEntries(
                page,
                index.head.shapes,
                places,
                rows,
                Math.max(from, leaf == 0 ? 0 : ends[leaf - 1]),
                Math.min(to, ends[leaf]),
                into);
        int last = leafOf(to - 1);
        for (int leaf = leafOf(from), end; leaf <= last; leaf = end) {
            byte[] page = held[leaf];
            end = leaf + 1;
            if (page != null) {
                visitor.visit(leaf, reader.open(page));
            } else {
                while (end <= last && held[end] == null) {
                    end++;
                }
                reader.pages.read(index.head.pieces, addresses, leaf, end, visitor);
            }
        }
    }

    private int leafOf(int match) {
        int place = Arrays.binarySearch(ends, 0, leaves, match);
        return place < 0 ? -place - 1 : place + 1;
    }
}
