package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.PackedIntervals;
import dev.ledgerline.core.interval.Sieve;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.run.codec.ByteSource;
import dev.ledgerline.core.run.codec.PackedNumbers;
import dev.ledgerline.core.store.CorruptException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Searches indexes in three steps: the root, the branches and the leaves. It holds only buffers, so one serves any number
 * of indexes. A step that meets damage marks the index, and returns null. For one thread.
 */
public final class IndexReader {
    private static final int LEAVES_PER_SLICE = 256;

    /** A column's branches take a byte for every 12 rows. A smaller cache is better spent on heads and dead rows. */
    private static final long LEAST_CACHE_BYTES = 64 << 20;

    /** A search that reads more, as of a long list, reads them in sequence. */
    private static final int MOST_CACHED_BRANCHES = 8;

    private record BranchKey(long nonce, long address) {}

    private final @Nullable Cache branches;
    final PageReader pages;

    private final LeafReader leaf = new LeafReader();
    private final PackedIntervals longKeys = PackedIntervals.create(false);
    private final PackedIntervals byteKeys = PackedIntervals.create(true);
    private final ByteSource held = new ByteSource();
    private int[] passed = new int[TreeWriter.MOST_LEAVES_OF_BRANCH];

    public IndexReader() {
        this(false, null);
    }

    /** Keeps the branches that narrow searches read in {@code cache}, if that has room to spare. */
    public IndexReader(Cache cache) {
        this(false, cache.capacityBytes() >= LEAST_CACHE_BYTES ? cache : null);
    }

    IndexReader(boolean fromStore, @Nullable Cache branches) {
        this.pages = new PageReader(fromStore);
        this.branches = branches;
    }

    /** The pages under the root in which a file may pass. Reads nothing. */
    public WantedPages searchRoot(ColumnIndex index, Sieve sieve) {
        PackedIntervals hulls = index.head.rootHulls;
        passed = passed.length < hulls.size() ? new int[hulls.size()] : passed;
        WantedPages found = new WantedPages();
        for (int i = 0, count = hulls.select(sieve, passed); i < count; i++) {
            found.add(index.head.rootAddresses.get(passed[i]), hulls.within(passed[i], sieve));
        }
        return found;
    }

    /** The leaves under what {@link #searchRoot} found, in which a file may pass. It may stop once it has over {@code most}. */
    public @Nullable WantedPages findLeaves(ColumnIndex index, WantedPages underRoot, long most) {
        if (!index.head.hasBranches) {
            return underRoot;
        }
        WantedPages leaves = new WantedPages();
        try {
            if (branches != null && underRoot.count() <= MOST_CACHED_BRANCHES) {
                for (int i = 0; i < underRoot.count(); i++) {
                    byte[] page = branch(branches, index.head.pieces, underRoot.addresses, i);
                    searchBranch(open(page), keysOf(index), underRoot.addresses[i], underRoot.sieves[i], leaves);
                }
                return leaves;
            }
            for (int from = 0, to; from < underRoot.count() && leaves.count() <= most; from = to) {
                to = Math.min(underRoot.count(), 4 * from + 8);
                pages.read(
                        index.head.pieces,
                        underRoot.addresses,
                        from,
                        to,
                        (i, page) ->
                                searchBranch(page, keysOf(index), underRoot.addresses[i], underRoot.sieves[i], leaves));
            }
            return leaves;
        } catch (CorruptException damage) {
            index.noteDamage(damage);
            return null;
        }
    }

    private byte[] branch(Cache cache, Pieces pieces, long[] addresses, int number) {
        Supplier<byte[]> read = () -> {
            byte[] copy = new byte[WantedPages.lengthOf(addresses[number]) - Integer.BYTES + ByteSource.SLACK_BYTES];
            pages.read(
                    pieces,
                    addresses,
                    number,
                    number + 1,
                    (same, page) -> System.arraycopy(page.bytes, page.position, copy, 0, page.remaining()));
            return copy;
        };
        return cache.get(new BranchKey(pieces.nonce, addresses[number]), read, page -> page.length);
    }

    private void searchBranch(ByteSource page, PackedIntervals hulls, long address, Sieve sieve, WantedPages leaves) {
        PackedNumbers offsets = openBranch(page, hulls);
        for (int i = 0, count = hulls.select(sieve, passed); i < count; i++) {
            leaves.add(leafAddress(address, offsets, passed[i]), hulls.within(passed[i], sieve));
        }
    }

    /** Returns the offsets of its leaves. */
    private static PackedNumbers openBranch(ByteSource page, PackedIntervals hulls) {
        hulls.open(page, page.readCount(TreeWriter.MOST_LEAVES_OF_BRANCH));
        return PackedNumbers.readFrom(page, hulls.size() + 1);
    }

    private static long leafAddress(long branch, PackedNumbers offsets, int number) {
        long offset = offsets.get(number);
        return WantedPages.address(WantedPages.pieceOf(branch), offset, offsets.get(number + 1) - offset);
    }

    /** The files, dead or alive, that pass in these leaves or have no bounds, and that pass the tests too. */
    public @Nullable Matches search(
            ColumnIndex index,
            WantedPages leaves,
            List<PartitionTest> tests,
            Matches.Room room,
            Runnable betweenSlices) {
        Matches matches = new Matches(index, room);
        PackedIntervals keys = keysOf(index);
        int columns = index.head.partitions.size();
        for (byte[] page : index.head.unbounded) {
            int found = leaf.search(open(page), keys, null, columns, tests);
            matches.addUnbounded(leaf, found, open(page));
        }
        try {
            pages.read(index.head.pieces, leaves.addresses, 0, leaves.count(), (i, page) -> {
                if (i % LEAVES_PER_SLICE == LEAVES_PER_SLICE - 1) {
                    betweenSlices.run();
                }
                int start = page.position;
                int found = leaf.search(page, keys, leaves.sieves[i], columns, tests);
                matches.add(leaf, found, leaves.addresses[i], page.wrap(page.bytes, start, page.limit));
            });
            return matches;
        } catch (CorruptException damage) {
            index.noteDamage(damage);
            return null;
        }
    }

    /** A page that is held in an array of its own, with a source's slack. */
    private ByteSource open(byte[] page) {
        return held.wrap(page, 0, page.length - ByteSource.SLACK_BYTES);
    }

    /** Visits the tree's leaves in order, or throws {@link CorruptException}. */
    void forEachLeaf(ColumnIndex index, Consumer<ByteSource> visitor) {
        IndexHead head = index.head;
        long[] underRoot = new long[head.rootHulls.size()];
        head.rootAddresses.unpack(0, underRoot.length, underRoot);
        PageReader leafPages = new PageReader(pages.fromStore);
        pages.read(head.pieces, underRoot, 0, underRoot.length, (branch, page) -> {
            if (head.hasBranches) {
                PackedNumbers offsets = openBranch(page, keysOf(index));
                long[] leaves = new long[keysOf(index).size()];
                Arrays.setAll(leaves, i -> leafAddress(underRoot[branch], offsets, i));
                leafPages.read(head.pieces, leaves, 0, leaves.length, (i, found) -> visitor.accept(found));
            } else {
                visitor.accept(page);
            }
        });
    }

    private PackedIntervals keysOf(ColumnIndex index) {
        return index.column().hasByteKeys() ? byteKeys : longKeys;
    }
}
