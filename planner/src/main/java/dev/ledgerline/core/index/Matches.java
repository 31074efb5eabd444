package dev.ledgerline.core.index;

import dev.ledgerline.core.run.EntryBatch;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.LittleEndian;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows that a search found. As far as there is room it holds the entries of their leaves. Of further rows it
 * lists where they lie, and of the rest only their numbers. Once it has been narrowed, threads may read it side by side.
 */
public final class Matches {
    /** A row and its place, with the slack of growing arrays. */
    private static final int BYTES_PER_MATCH = 12;

    private static final int BYTES_PER_LEAF = 24;

    /** With the descriptions of its columns. */
    private static final int BYTES_PER_HELD_LEAF = 320;

    /** The memory that a plan has for its searches. */
    public interface Room {
        boolean tryHold(int bytes);

        boolean tryList(int bytes);
    }

    private final ColumnIndex index;
    private final Room room;

    private @Nullable RoaringBitmap unlisted;
    private int[] rows = {};

    /** In their leaves. */
    private int[] places = {};

    private int count;

    // For each leaf: where it is stored, and where its matches end.
    private long[] addresses = {};
    private int[] ends = {};
    private int leaves;

    /** The entries of the first leaves. */
    private final List<LeafEntries> held = new ArrayList<>();

    Matches(ColumnIndex index, Room room) {
        this.index = index;
        this.room = room;
    }

    void add(LeafReader leaf, int found, long address, ByteSource page) {
        if (found == 0) {
            return;
        }
        if (!index.head.hasEntries) {
            addUnlisted(leaf, found);
            return;
        }
        int listedBytes = BYTES_PER_LEAF + found * BYTES_PER_MATCH;
        int entryBytes = Integer.BYTES + LittleEndian.getInt(page.bytes, page.limit - Integer.BYTES);
        if (leaves == held.size() && room.tryHold(listedBytes + BYTES_PER_HELD_LEAF + entryBytes)) {
            byte[] copy = Arrays.copyOfRange(page.bytes, page.limit - entryBytes, page.limit + ByteSource.SLACK_BYTES);
            held.add(LeafEntries.readFrom(page.wrap(copy, 0, entryBytes), leaf.entries));
            append(leaf, found, address);
        } else if (unlisted == null && room.tryList(listedBytes)) {
            append(leaf, found, address);
        } else {
            addUnlisted(leaf, found);
        }
    }

    /** From a leaf that lies in the head, for which no room is asked. These come first. */
    void addUnbounded(LeafReader leaf, int found, ByteSource page) {
        if (!index.head.hasEntries) {
            addUnlisted(leaf, found);
        } else if (found > 0) {
            held.add(LeafEntries.readFrom(page, leaf.entries));
            append(leaf, found, 0);
        }
    }

    private void addUnlisted(LeafReader leaf, int found) {
        unlisted = unlisted == null ? new RoaringBitmap() : unlisted;
        unlisted.addN(leaf.rows, 0, found);
    }

    private void append(LeafReader leaf, int found, long address) {
        if (count + found > rows.length) {
            rows = Arrays.copyOf(rows, count + count / 2 + found);
            places = Arrays.copyOf(places, rows.length);
        }
        System.arraycopy(leaf.rows, 0, rows, count, found);
        System.arraycopy(leaf.places, 0, places, count, found);
        count += found;

        if (leaves == ends.length) {
            addresses = Arrays.copyOf(addresses, 4 + 2 * leaves);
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
        int from = 0;
        count = 0;
        int keptLeaves = 0;
        for (int leaf = 0; leaf < leaves; leaf++) {
            int before = count;
            count = moveUp(from, ends[leaf], count);
            from = ends[leaf];
            if (count > before || leaf < held.size()) {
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

    /** Adds the listed entries {@code [from, to)}, at least one. If a leaf has been damaged since the search, the run supplies them. */
    public void read(Run run, int from, int to, IndexReader reader, EntryBatch into) {
        int before = into.count();
        EntryUnpacker unpacker = new EntryUnpacker(index.head.shapes, into);
        ObjIntConsumer<LeafEntries> unpack = (entries, leaf) -> unpacker.add(
                entries, places, rows, Math.max(from, leaf == 0 ? 0 : ends[leaf - 1]), Math.min(to, ends[leaf]));
        int first = leafOf(from);
        int end = leafOf(to - 1) + 1;
        for (; first < Math.min(end, held.size()); first++) {
            unpack.accept(held.get(first), first);
        }
        try {
            reader.pages.read(
                    index.head.pieces,
                    addresses,
                    first,
                    end,
                    (leaf, page) ->
                            unpack.accept(LeafEntries.readFrom(page, page.readCount(LeafReader.MOST_ENTRIES)), leaf));
        } catch (CorruptException damage) {
            index.noteDamage(damage);
            into.addRows(run, RowMask.bitmapOf(rows, from + into.count() - before, to));
        }
        into.endStretch(run);
    }

    /** The first leaf that ends after this match. Held leaves may be empty. */
    private int leafOf(int match) {
        int place = Arrays.binarySearch(ends, 0, leaves, match);
        int leaf = place < 0 ? -place - 1 : place;
        while (ends[leaf] <= match) {
            leaf++;
        }
        return leaf;
    }
}
