package dev.ledgerline.core.index;

import dev.ledgerline.core.run.ByteSource;
import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.store.CorruptException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows that a search found. As far as there is room it holds their entries. Of further rows it lists where in the
 * leaves they lie, and of the rest only their numbers. Once it has been narrowed, threads may read it side by side.
 */
public final class Matches {
    /** A row and its place, with the slack of growing arrays. */
    private static final int BYTES_PER_MATCH = 12;

    private static final int BYTES_PER_LEAF = 24;

    /** The memory that a plan has for its searches. */
    public interface Room {
        boolean tryHold(int bytes);

        boolean tryList(int bytes);
    }

    private final ColumnIndex index;
    private final Room room;
    private final PackedEntries entries = new PackedEntries();
    private @Nullable RoaringBitmap unlisted;
    private int[] rows = {};

    /** For the first {@link #held} matches, in {@link #entries}. For the others, in their leaves. */
    private int[] places = {};

    private int held;
    private int count;

    // For each leaf of those others: where it is stored, and where its matches end.
    private long[] addresses = {};
    private int[] ends = {};
    private int leaves;

    Matches(ColumnIndex index, Room room) {
        this.index = index;
        this.room = room;
    }

    void add(Leaf leaf, int found, long address, ByteSource page) {
        if (found == 0) {
            return;
        }
        if (!index.head.hasEntries) {
            addUnlisted(leaf, found);
            return;
        }
        int entryBytes = PackedEntries.HEADER_BYTES + page.remaining() / leaf.entries;
        if (leaves == 0 && room.tryHold(found * (BYTES_PER_MATCH + entryBytes))) {
            hold(leaf, found, page);
        } else if (unlisted == null && room.tryList(BYTES_PER_LEAF + found * BYTES_PER_MATCH)) {
            append(leaf, found);
            noteLeaf(address);
        } else {
            addUnlisted(leaf, found);
        }
    }

    /** From a leaf that lies in the head, for which no room is asked. */
    void addUnbounded(Leaf leaf, int found, ByteSource page) {
        if (index.head.hasEntries) {
            hold(leaf, found, page);
        } else {
            addUnlisted(leaf, found);
        }
    }

    private void addUnlisted(Leaf leaf, int found) {
        unlisted = unlisted == null ? new RoaringBitmap() : unlisted;
        unlisted.addN(leaf.rows, 0, found);
    }

    private void hold(Leaf leaf, int found, ByteSource page) {
        Leaf.copyEntries(page, index.head.shapes, leaf.places, 0, found, entries);
        append(leaf, found);
        held = count;
    }

    private void append(Leaf leaf, int found) {
        if (count + found > rows.length) {
            rows = Arrays.copyOf(rows, count + count / 2 + found);
            places = Arrays.copyOf(places, rows.length);
        }
        System.arraycopy(leaf.rows, 0, rows, count, found);
        System.arraycopy(leaf.places, 0, places, count, found);
        count += found;
    }

    private void noteLeaf(long address) {
        if (leaves == ends.length) {
            addresses = Arrays.copyOf(addresses, 16 + 2 * leaves);
            ends = Arrays.copyOf(ends, addresses.length);
        }
        addresses[leaves] = address;
        ends[leaves++] = count;
    }

    /** How many are held or listed. */
    public int count() {
        return count;
    }

    public RoaringBitmap listedRows() {
        return RowMask.bitmapOf(rows, 0, count);
    }

    /** The rows for which there was no room in the list, for the caller to own. */
    public RoaringBitmap takeUnlisted() {
        RoaringBitmap taken = unlisted == null ? new RoaringBitmap() : unlisted;
        unlisted = null;
        return taken;
    }

    /** Drops the rows that are no candidates, and returns all others, listed or not. */
    public RoaringBitmap narrowTo(RoaringBitmap candidates) {
        keep(candidates::contains);
        RoaringBitmap kept = listedRows();
        kept.or(RoaringBitmap.and(takeUnlisted(), candidates));
        return kept;
    }

    /** Keeps only the listed rows that are wanted, and takes those out of {@code wanted}. */
    public void takeFrom(RoaringBitmap wanted) {
        keep(wanted::checkedRemove);
    }

    /** Leaves each listed row only in the first of these that has it. */
    public static void removeRepeats(List<Matches> ofOneRun) {
        int listed = ofOneRun.stream().mapToInt(Matches::count).sum();
        int[] seen = new int[Integer.highestOneBit(listed + 1) * 4];
        ofOneRun.forEach(matches -> matches.keep(row -> addIfAbsent(row + 1, seen)));
    }

    /** An open hash table, in which zero is a free slot. */
    private static boolean addIfAbsent(int value, int[] slots) {
        int slot = (value * 0x9E3779B9) >>> (Integer.numberOfLeadingZeros(slots.length) + 1);
        while (slots[slot] != 0 && slots[slot] != value) {
            slot = (slot + 1) & (slots.length - 1);
        }
        boolean absent = slots[slot] == 0;
        slots[slot] = value;
        return absent;
    }

    public boolean areAllListed() {
        return unlisted == null;
    }

    /** Drops the listed rows that are dead. */
    public void removeDead(RowMask dead) {
        if (count > 0 && dead != RowMask.NONE) {
            dead.strikeOut(rows, count);
            closeGaps();
        }
    }

    private void keep(IntPredicate wanted) {
        for (int i = 0; i < count; i++) {
            rows[i] = wanted.test(rows[i]) ? rows[i] : RowMask.STRUCK_OUT;
        }
        closeGaps();
    }

    private void closeGaps() {
        int from = held;
        held = moveUp(0, held, 0);
        count = held;
        int keptLeaves = 0;
        for (int leaf = 0; leaf < leaves; leaf++) {
            int before = count;
            count = moveUp(from, ends[leaf], count);
            from = ends[leaf];
            if (count > before) {
                addresses[keptLeaves] = addresses[leaf];
                ends[keptLeaves++] = count;
            }
        }
        leaves = keptLeaves;
    }

    /** Moves the matches in {@code [from, to)} that are not struck out to {@code start}, and returns where they end. */
    private int moveUp(int from, int to, int start) {
        int end = start;
        for (int i = from; i < to; i++) {
            int row = rows[i];
            rows[end] = row;
            places[end] = places[i];
            end += ~row >>> (Integer.SIZE - 1);
        }
        return end;
    }

    /** Adds the listed entries {@code [from, to)}. If a leaf has been damaged since the search, the run supplies them. */
    public void read(Run run, int from, int to, IndexReader reader, EntryBatch into) {
        int before = into.count();
        entries.unpack(index.head.shapes, places, from, Math.min(to, held), rows, from, into);
        try {
            if (to > held) {
                readLeaves(Math.max(from, held), to, reader, into);
            }
        } catch (CorruptException damage) {
            index.noteDamage(damage);
            into.addRows(run, RowMask.bitmapOf(rows, from + into.count() - before, to));
        }
        into.endStretch(run);
    }

    private void readLeaves(int from, int to, IndexReader reader, EntryBatch into) {
        PackedEntries copies = new PackedEntries();
        reader.pages.read(index.head.pieces, addresses, leafOf(from), leafOf(to - 1) + 1, (leaf, page) -> {
            int first = Math.max(from, leaf == 0 ? held : ends[leaf - 1]);
            int[] chosen = Arrays.copyOfRange(places, first, Math.min(to, ends[leaf]));
            copies.clear();
            Leaf.copyEntries(page, index.head.shapes, chosen, 0, chosen.length, copies);
            copies.unpack(index.head.shapes, chosen, 0, chosen.length, rows, first, into);
        });
    }

    private int leafOf(int match) {
        int place = Arrays.binarySearch(ends, 0, leaves, match);
        return place < 0 ? -place - 1 : place + 1;
    }
}
