package dev.ledgerline.core.plan;

import dev.ledgerline.core.index.ColumnIndex;
import dev.ledgerline.core.index.IndexReader;
import dev.ledgerline.core.index.Matches;
import dev.ledgerline.core.index.PartitionTest;
import dev.ledgerline.core.index.WantedPages;
import dev.ledgerline.core.interval.FacetReader;
import dev.ledgerline.core.interval.Sieve;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * One term on a whole run that has an index for it, together with the terms on partition columns that the leaves can
 * test. Where the run's blocks are cheaper, or the index is damaged, they answer instead.
 */
final class IndexProbe implements Probe {
    /** Reading this many takes less time than finding out what blocks would cost. */
    static final int FEW_LEAVES = 96;

    /** Reading and testing a block takes about as long as this many leaves. */
    private static final int LEAVES_PER_BLOCK = 16;

    /** The same for a block of numbers of which only a few rows are tested. */
    private static final int LEAVES_PER_SPARSE_BLOCK = 3;

    /** Indexes are kept on the local disk, where blocks may have to be fetched. */
    private static final int LEAVES_PER_REQUEST = 1024;

    /** A term that meets more branches than this for each of its values is broad, and is looked into only if it must be. */
    private static final int FEW_BRANCHES = 12;

    private final PlanTerm term;
    private final ColumnIndex index;
    private final List<PartitionTest> tests;
    private final SectionPruner section;
    private final Supplier<Probe> byBlocks;
    private @Nullable Probe blocks;
    private @Nullable WantedPages heldLeaves;
    private long mostLeaves = -1;

    IndexProbe(
            PlanTerm term,
            ColumnIndex index,
            List<PartitionTest> tests,
            SectionPruner section,
            Supplier<Probe> byBlocks) {
        this.term = term;
        this.index = index;
        this.tests = tests;
        this.section = section;
        this.byBlocks = byBlocks;
    }

    static boolean isBroad(ColumnIndex index, WantedPages underRoot, Sieve sieve) {
        return index.leavesPerRootEntry() > 1 && underRoot.count() > (long) FEW_BRANCHES * sieve.steps();
    }

    @Override
    public long mostRows() {
        // One more for the files without bounds.
        long rows = (mostLeaves() + 1) * ColumnIndex.LEAF_ROWS;
        return mostLeaves <= FEW_LEAVES ? rows : Math.min(rows, blocks().mostRows());
    }

    private long mostLeaves() {
        if (mostLeaves < 0) {
            WantedPages underRoot = searchRoot();
            WantedPages leaves = isBroad(index, underRoot, term.filter.sieve())
                    ? null
                    : reader().findLeaves(index, underRoot, Long.MAX_VALUE);
            mostLeaves = leaves == null ? (long) underRoot.count() * index.leavesPerRootEntry() : leaves.count();
            heldLeaves = leaves != null && section.mayHoldLeaves(leaves.count()) ? leaves : null;
        }
        return mostLeaves;
    }

    @Override
    public RoaringBitmap keep(RoaringBitmap candidates) {
        Matches matches = search(candidates.getLongCardinality());
        if (matches == null) {
            return blocks().keep(candidates);
        }
        RoaringBitmap passed = matches.narrowTo(candidates);
        section.offerEntries(matches);
        return passed;
    }

    /** All of the run's rows that pass, or null if blocks had better judge this many candidates. */
    @Nullable
    Matches search(long candidates) {
        // A range of paths has a few blocks to itself, but shares every leaf with all other ranges.
        boolean isWhole = section.rowsInRange() == section.section().rows();
        long affordable = isWhole && mostLeaves() <= Math.min(FEW_LEAVES, LEAVES_PER_SPARSE_BLOCK * candidates)
                ? FEW_LEAVES
                : affordableLeaves(candidates);
        WantedPages leaves = heldLeaves != null || index.isDamaged()
                ? heldLeaves
                : reader().findLeaves(index, searchRoot(), affordable);
        if (leaves == null || leaves.count() > affordable || index.isDamaged()) {
            return null;
        }
        Matches matches = reader().search(
                        index,
                        leaves,
                        tests,
                        section.plan().room(),
                        section.plan().betweenSlices());
        if (matches != null) {
            term.indexesUsed.incrementAndGet();
            term.indexPagesRead.addAndGet(leaves.count());
            section.noteExamined((long) leaves.count() * ColumnIndex.LEAF_ROWS);
        }
        return matches;
    }

    private long affordableLeaves(long candidates) {
        long rows = blocks().mostRows();
        long blocksToRead = Math.min(candidates, 1 + rows / FacetReader.MOST_BLOCK_ROWS);
        boolean savesRequests = section.section().run().isRemote() && index.isNear();
        return rows == 0
                ? 0
                : blocksToRead * leavesPerBlock(candidates, rows) + (savesRequests ? LEAVES_PER_REQUEST : 0);
    }

    /** A block's rows each search the whole of a long list, where a leaf's meet one or two of its values. */
    private int leavesPerBlock(long candidates, long rows) {
        boolean few = candidates * FacetReader.MOST_BLOCK_ROWS <= rows * FacetReader.FEW_ROWS / 2;
        if (few && !term.filter.streams().hasByteKeys()) {
            return LEAVES_PER_SPARSE_BLOCK;
        }
        int searchSteps =
                Integer.SIZE - Integer.numberOfLeadingZeros(term.filter.sieve().steps());
        return LEAVES_PER_BLOCK * (1 + searchSteps / 2);
    }

    private WantedPages searchRoot() {
        return reader().searchRoot(index, term.filter.sieve());
    }

    private IndexReader reader() {
        return section.tools().index;
    }

    private Probe blocks() {
        if (blocks == null) {
            blocks = byBlocks.get();
        }
        return blocks;
    }
}
