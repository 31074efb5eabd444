package dev.ledgerline.core.index;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.Intervals;
import dev.ledgerline.core.run.codec.BitPacking;
import dev.ledgerline.core.run.codec.ByteSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes ordered records as leaves, and branches over those. A piece's branches follow all its leaves, so that a few
 * requests bring them all. The root lists the branches, or the leaves themselves if they are few. For one thread.
 */
final class TreeWriter {
    static final int MOST_LEAVES_OF_BRANCH = 128;

    private static final int PIECE_BYTES = 16 << 20;
    private static final int MOST_WAITING_BYTES = 256 << 10;
    private static final int MOST_ROOT_BYTES = 4 << 20;

    private final IndexPieceWriter pieces;
    final LeafWriter leaves;
    private final Intervals leafHulls;
    private final long[] leafAddresses = new long[MOST_LEAVES_OF_BRANCH];
    private final List<byte[]> waitingBranches = new ArrayList<>();
    private final Intervals branchHulls;
    private final LongStream.Builder branchAddresses = LongStream.builder();
    private int waitingBytes;

    TreeWriter(FacetStreams column, boolean withEntries, IndexPieceWriter pieces) {
        this.pieces = pieces;
        this.leaves = new LeafWriter(column, withEntries);
        this.leafHulls = column.newIntervals();
        this.branchHulls = column.newIntervals();
    }

    void add(Records records, int[] order, Runnable betweenSlices) {
        for (int from = 0; from < records.count(); ) {
            if (leafHulls.size() == MOST_LEAVES_OF_BRANCH) {
                endBranch();
                betweenSlices.run();
            }
            from += leaves.write(records, order, from, pieces.out);
            leafAddresses[leafHulls.size()] = pieces.endPage();
            leafHulls.addHull(leaves.keys);
        }
    }

    void addInOrder(Records records, Runnable betweenSlices) {
        add(records, IntStream.range(0, records.count()).toArray(), betweenSlices);
    }

    /** A branch's leaves are adjacent, so it notes where each starts and where the last one ends. */
    private void endBranch() {
        int count = leafHulls.size();
        long[] offsets = new long[count + 1];
        Arrays.setAll(offsets, i -> i < count ? WantedPages.offsetOf(leafAddresses[i]) : pieces.offset());
        ByteSink branch = new ByteSink(2 << 10);
        branch.writeVarint(count);
        leafHulls.pack(branch);
        BitPacking.write(offsets, offsets.length, branch);
        waitingBranches.add(Arrays.copyOf(branch.bytes, branch.size));
        waitingBytes += branch.size;
        branchHulls.addHull(leafHulls);
        leafHulls.clear();
        if (branchHulls.retainedBytes() > MOST_ROOT_BYTES) {
            throw LedgerlineException.tooLarge(
                    "The column's bounds are too long to be indexed. Have writers cut them.");
        }
        if (pieces.offset() >= PIECE_BYTES || waitingBytes >= MOST_WAITING_BYTES) {
            writeBranches();
            pieces.endPiece();
        }
    }

    private void writeBranches() {
        for (byte[] branch : waitingBranches) {
            pieces.out.write(branch, 0, branch.length);
            branchAddresses.add(pieces.endPage());
        }
        waitingBranches.clear();
        waitingBytes = 0;
    }

    /** Writes the last pages, and the root into the head. */
    void finish(ByteSink head) {
        boolean hasBranches = branchHulls.size() > 0;
        if (hasBranches) {
            endBranch();
            writeBranches();
        }
        Intervals hulls = hasBranches ? branchHulls : leafHulls;
        head.writeByte((hasBranches ? IndexHead.HAS_BRANCHES : 0) | (leaves.withEntries ? 0 : IndexHead.LACKS_ENTRIES));
        head.writeVarint(hulls.size());
        hulls.pack(head);
        BitPacking.write(hasBranches ? branchAddresses.build().toArray() : leafAddresses, hulls.size(), head);
    }
}
