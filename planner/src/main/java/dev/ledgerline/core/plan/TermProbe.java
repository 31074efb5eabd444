package dev.ledgerline.core.plan;

import dev.ledgerline.core.interval.FacetReader;
import dev.ledgerline.core.interval.Verdict;
import dev.ledgerline.core.run.Part;
import dev.ledgerline.core.run.Prefetch;
import dev.ledgerline.core.run.Run;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/** One term on one section, answered by the parts' bounds if they decide, and otherwise by the blocks. */
final class TermProbe implements Probe {
    private final PlanTerm term;
    private final SectionPruner section;
    private final Run run;
    private final Verdict[] parts;
    private long undecidedRows;
    private long passingRows;
    private boolean lacksIndex;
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
        return Math.min(undecidedRows + passingRows, section.rowsInRange());
    }

    @Override
    public RoaringBitmap keep(RoaringBitmap candidates) {
        lacksIndex = undecidedRows > 0 && section.lacksIndex(term.filter.streams());
        RoaringBitmap passed = readParts(candidates);
        passed.and(candidates);
        return passed;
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
        if (lacksIndex) {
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
                    && (!lacksIndex || section.mayReadWithoutIndex(term.filter.streams(), rows))) {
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
