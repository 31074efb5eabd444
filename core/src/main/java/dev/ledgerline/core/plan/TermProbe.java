package dev.ledgerline.core.plan;

import dev.ledgerline.core.index.ColumnIndex;
import dev.ledgerline.core.index.Leaves;
import dev.ledgerline.core.interval.FacetReader;
import dev.ledgerline.core.interval.Verdict;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.Prefetch;
import dev.ledgerline.core.run.Run;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * One term on one section: answered by the parts' bounds if they decide, else by the index or the blocks, whichever is
 * cheaper.
 */
final class TermProbe implements Probe {
    /** Reading and testing a block takes about as long as this many leaves of an index. */
    private static final int LEAVES_PER_BLOCK = 16;

    /** The same for a block of numbers of which only a few rows are tested. */
    private static final int LEAVES_PER_SPARSE_BLOCK = 3;

    /** An index is local, where blocks may have to be fetched. */
    private static final int LEAVES_PER_REQUEST = 1024;

    /** A condition may have thousands of terms, so a longer list is found again when it is needed. */
    private static final int MOST_HELD_LEAVES = 32;

    private static final int NO_INDEX = -1;
    private static final int NOT_ASKED = -2;

    private final PlanTerm term;
    private final SectionPruner section;
    private final Run run;
    private final Verdict[] parts;
    private long undecidedRows;
    private long passingRows;
    private int leafCount = NOT_ASKED;
    private @Nullable Leaves heldLeaves;
    private int rowsRead;

    private TermProbe(PlanTerm term, SectionPruner section) {
        this.term = term;
        this.section = section;
        this.run = section.section().run();
        this.parts = section.tools().zones.judge(term.filter, run::bounds, section.firstPart(), section.endPart());
    }

    static Probe of(PlanTerm term, SectionPruner section) {
        TermProbe probe = new TermProbe(term, section);
        probe.tallyParts();
        return probe.undecidedRows + probe.passingRows == 0 ? NOTHING : probe;
    }

    private void tallyParts() {
        int skipped = 0;
        for (int i = 0; i < parts.length; i++) {
            switch (parts[i]) {
                case NONE -> skipped++;
                case SOME -> undecidedRows += run.partRows(section.firstPart() + i);
                case ALL -> passingRows += run.partRows(section.firstPart() + i);
            }
        }
        term.partsSkipped.addAndGet(skipped);
    }

    @Override
    public long mostRows() {
        int count = leafCount(MOST_HELD_LEAVES);
        return Math.min(undecidedRows + passingRows, count == NO_INDEX ? Long.MAX_VALUE : Leaves.mostRows(count));
    }

    private int leafCount(int mostHeld) {
        if (leafCount == NOT_ASKED) {
            Leaves found = undecidedRows == 0 ? null : findLeaves();
            leafCount = found == null ? NO_INDEX : found.count();
            heldLeaves = leafCount <= mostHeld ? found : null;
        }
        return leafCount;
    }

    private @Nullable Leaves findLeaves() {
        ColumnIndex index = section.indexOf(term.filter.streams());
        return index == null ? null : section.tools().index.findLeaves(index, term.filter.sieve());
    }

    @Override
    public RoaringBitmap keep(RoaringBitmap candidates) {
        boolean search = leafCount(Integer.MAX_VALUE) != NO_INDEX
                && leafCount
                        <= leavesPerBlock(candidates) * mostBlocksToRead(candidates)
                                + (run.isRemote() ? LEAVES_PER_REQUEST : 0);
        if (section.isPostponed()) {
            return new RoaringBitmap();
        }
        RoaringBitmap passed = search ? searchIndex() : null;
        heldLeaves = null;
        if (passed == null) {
            passed = readParts(candidates);
        }
        passed.and(candidates);
        return passed;
    }

    /** Null if the index has turned out to be gone or damaged. */
    private @Nullable RoaringBitmap searchIndex() {
        Leaves leaves = heldLeaves == null ? findLeaves() : heldLeaves;
        RoaringBitmap passed = leaves == null ? null : section.tools().index.readRows(leaves, section.section());
        if (passed == null) {
            leafCount = NO_INDEX;
        } else {
            term.indexesUsed.incrementAndGet();
            term.indexPagesRead.addAndGet(leafCount);
            section.noteExamined(Leaves.mostRows(leafCount));
        }
        return passed;
    }

    /** A block's rows each search the whole of a long list, where a leaf's meet one or two of its values. */
    private int leavesPerBlock(RoaringBitmap candidates) {
        boolean few = candidates.getLongCardinality() * FacetReader.MOST_BLOCK_ROWS
                <= undecidedRows * FacetReader.FEW_ROWS / 2;
        if (few && !term.filter.streams().hasByteKeys()) {
            return LEAVES_PER_SPARSE_BLOCK;
        }
        int searchSteps =
                Integer.SIZE - Integer.numberOfLeadingZeros(term.filter.sieve().steps());
        return LEAVES_PER_BLOCK * (1 + searchSteps / 2);
    }

    private long mostBlocksToRead(RoaringBitmap candidates) {
        long rows = Math.min(undecidedRows, candidates.last() - candidates.first());
        return Math.min(candidates.getCardinality(), 1 + rows / FacetReader.MOST_BLOCK_ROWS);
    }

    private RoaringBitmap readParts(RoaringBitmap candidates) {
        if (run.isRemote() && !section.isPostponed()) {
            prefetchBlocks(candidates);
        }
        RoaringBitmap passed = new RoaringBitmap();
        for (int i = 0; i < parts.length && !section.isPostponed(); i++) {
            int number = section.firstPart() + i;
            long first = run.partFirstRow(number);
            long end = first + run.partRows(number);
            if (parts[i] == Verdict.ALL) {
                passed.add(first, end);
            } else if (parts[i] == Verdict.SOME && candidates.intersects(first, end)) {
                readBlocks(run.part(number), candidates, passed);
            }
        }
        term.rowsRead.addAndGet(rowsRead);
        section.noteExamined(rowsRead);
        if (leafCount == NO_INDEX) {
            section.noteReadWithoutIndex(term.filter.streams(), rowsRead);
        }
        return passed;
    }

    private void prefetchBlocks(RoaringBitmap candidates) {
        Prefetch prefetch = new Prefetch();
        for (int i = 0; i < parts.length; i++) {
            int number = section.firstPart() + i;
            long first = run.partFirstRow(number);
            if (parts[i] == Verdict.SOME && candidates.intersects(first, first + run.partRows(number))) {
                prefetch.addBlocks(run, number, term.filter.streams().bounding(), part -> {
                    Verdict[] blocks = judgeBlocks(part);
                    return block -> blocks[block] == Verdict.SOME && Prefetch.holdsAny(part, block, candidates);
                });
            }
        }
        prefetch.await();
    }

    private Verdict[] judgeBlocks(Part part) {
        return part.blockCount() == 1
                ? new Verdict[] {Verdict.SOME}
                : section.tools().zones.judge(term.filter, part::bounds, 0, part.blockCount());
    }

    private void readBlocks(Part part, RoaringBitmap candidates, RoaringBitmap passed) {
        Verdict[] blocks = judgeBlocks(part);
        int read = 0;
        for (int block = 0; block < blocks.length; block++) {
            long first = part.blockFirstRow(block);
            int rows = part.blockRows(block);
            if (blocks[block] == Verdict.ALL) {
                passed.add(first, first + rows);
            } else if (blocks[block] == Verdict.SOME
                    && candidates.intersects(first, first + rows)
                    && (leafCount != NO_INDEX || section.mayReadWithoutIndex(term.filter.streams(), rows))) {
                readRows(part, block, candidates, passed);
                read++;
            }
        }
        term.blocksRead.addAndGet(read);
        term.blocksSkipped.addAndGet(blocks.length - read);
    }

    private void readRows(Part part, int block, RoaringBitmap candidates, RoaringBitmap passed) {
        int[] rows = section.tools().rows;
        FacetReader reader = section.tools().blocks;
        int first = part.blockFirstRow(block);
        int few = fewCandidates(candidates, first, first + part.blockRows(block), rows);
        int count = few > 0
                ? reader.selectAmong(term.filter, part, block, rows, few)
                : reader.select(term.filter, part, block, rows);
        for (int i = 0; i < count; i++) {
            rows[i] += first;
        }
        passed.addN(rows, 0, count);
        rowsRead += part.blockRows(block);
    }

    /** Lists the candidates in {@code [first, end)}, counted from {@code first}. Returns 0 if they are not few. */
    private static int fewCandidates(RoaringBitmap candidates, int first, int end, int[] rows) {
        if (candidates.contains((long) first, end)) {
            return 0;
        }
        PeekableIntIterator each = candidates.getIntIterator();
        each.advanceIfNeeded(first);
        int count = 0;
        while (each.hasNext() && each.peekNext() < end) {
            if (count == FacetReader.FEW_ROWS) {
                return 0;
            }
            rows[count++] = each.next() - first;
        }
        return count;
    }
}
