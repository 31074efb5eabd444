package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.PackedLongs;
import dev.ledgerline.core.interval.Sieve;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * Searches indexes in two steps, so that a plan can learn the price before it pays. Either step returns null if the
 * file has been evicted or is damaged; it is then deleted, and the caller reads the blocks. For one thread.
 */
public final class IndexReader {
    /** Copying this much costs about what one more read does. */
    private static final int MOST_GAP_BYTES = 4 << 10;

    private static final int MOST_READ_BYTES = 64 << 10;
    /** Up to this many rows are sorted; more are put in order by setting their bits. */
    private static final int MOST_SORTED_ROWS = 1024;

    private final Map<Boolean, Page> pagesByKeyForm = new HashMap<>();
    private final int[] passedBranches = new int[Page.MOST_ENTRIES];
    private final int[] passed = new int[Page.MOST_ENTRIES];
    private final int[] rows = new int[MOST_SORTED_ROWS];
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private long bufferStart;

    public @Nullable Leaves findLeaves(ColumnIndex index, Sieve ofWholeKeys) {
        Sieve sieve = index.stem.cutFrom(ofWholeKeys);
        Leaves leaves = new Leaves(index);
        Page branch = pageFor(index.key.streams());
        int branches = sieve.select(index.root.intervals, passedBranches);
        for (int i = 0; i < branches; i++) {
            long address = index.root.targets[passedBranches[i]];
            if (!readPage(index, address, branch)) {
                return null;
            }
            Sieve narrowed = sieve.within(index.root.intervals, passedBranches[i]);
            int count = narrowed.select(branch.intervals, passed);
            for (int j = 0; j < count; j++) {
                leaves.add(branch.targets[passed[j]], narrowed.within(branch.intervals, passed[j]));
            }
        }
        return leaves;
    }

    /** The rows that pass, numbered as in the run. */
    public @Nullable RoaringBitmap readRows(Leaves leaves, Section section) {
        ColumnIndex index = leaves.index;
        Page leaf = pageFor(index.key.streams());
        long[] bits = null;
        int found = 0;
        for (int i = 0, fetched = 0; i < leaves.count(); i++) {
            if (i == fetched) {
                fetched = endOfNeighbours(leaves, i);
                if (!fetch(index, true, leaves.addresses[i], leaves.addresses[fetched - 1])) {
                    return null;
                }
            }
            int start = (int) (Page.offsetOf(leaves.addresses[i]) - bufferStart);
            if (!discardUnless(leaf.readIntervalsFrom(buffer, start, leaves.addresses[i], index.seal), index)) {
                return null;
            }
            int count = leaves.sieves[i].select(leaf.intervals, passed);
            if (count > 0) {
                leaf.readTargetsFrom(buffer, start);
            }
            if (found + count > rows.length) {
                bits = bits == null ? new long[(section.rows() + Long.SIZE - 1) / Long.SIZE] : bits;
                setBits(found, section, bits);
                found = 0;
            }
            for (int j = 0; j < count; j++) {
                rows[found++] = (int) leaf.targets[passed[j]];
            }
        }
        if (bits == null) {
            Arrays.sort(rows, 0, found);
            RoaringBitmap few = new RoaringBitmap();
            few.addN(rows, 0, found);
            return few;
        }
        setBits(found, section, bits);
        return RoaringBitmap.addOffset(BitSetUtil.bitmapOf(bits), section.firstRow());
    }

    private void setBits(int count, Section section, long[] bits) {
        for (int i = 0; i < count; i++) {
            int bit = rows[i] - section.firstRow();
            bits[bit >>> 6] |= 1L << bit;
        }
    }

    /** The end of the leaves from {@code first} on that are best fetched with one read. */
    private static int endOfNeighbours(Leaves leaves, int first) {
        long[] addresses = leaves.addresses;
        int end = first + 1;
        while (end < leaves.count()
                && Page.offsetOf(addresses[end]) - endOf(addresses[end - 1]) <= MOST_GAP_BYTES
                && endOf(addresses[end]) - Page.offsetOf(addresses[first]) <= MOST_READ_BYTES) {
            end++;
        }
        return end;
    }

    private static long endOf(long address) {
        return Page.offsetOf(address) + Page.lengthOf(address);
    }

    boolean readPage(ColumnIndex index, long address, Page into) {
        return fetch(index, false, address, address)
                && discardUnless(into.readFrom(buffer, 0, address, index.seal), index);
    }

    private boolean fetch(ColumnIndex index, boolean isLeaf, long firstAddress, long lastAddress) {
        bufferStart = Page.offsetOf(firstAddress);
        int length = (int) (endOf(lastAddress) - bufferStart);
        if (buffer.capacity() < length + PackedLongs.SLACK_BYTES) {
            buffer = ByteBuffer.allocate(2 * length + PackedLongs.SLACK_BYTES);
        }
        RepeatedPages repeated = index.repeated;
        if (repeated != null && repeated.read(isLeaf, bufferStart, buffer.array(), length)) {
            return true;
        }
        boolean whole = index.file.read(bufferStart, buffer.array(), 0, length);
        if (repeated != null && whole) {
            repeated.noteRead(isLeaf, bufferStart, buffer.array(), length);
        }
        return discardUnless(whole, index);
    }

    private static boolean discardUnless(boolean sound, ColumnIndex index) {
        if (!sound) {
            index.file.delete();
        }
        return sound;
    }

    private Page pageFor(FacetStreams streams) {
        return pagesByKeyForm.computeIfAbsent(streams.hasByteKeys(), unused -> new Page(streams.newIntervals()));
    }
}
