package dev.ledgerline.core.plan;

import dev.ledgerline.core.condition.Rule;
import dev.ledgerline.core.index.ColumnIndex;
import dev.ledgerline.core.index.Matches;
import dev.ledgerline.core.index.PartitionTest;
import dev.ledgerline.core.index.Section;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.run.Run;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** One attempt to prune a whole run, or one section of a run that was too much at once. For one thread. */
final class SectionPruner {
    /** A condition may have thousands of terms, so beyond this their leaves are found again when they are needed. */
    private static final int MOST_HELD_LEAVES = 1 << 14;

    private static final int MOST_ROWS_OF_A_CHOICE = 1 << 15;

    /** Each has a copy of the files without bounds, for which no room is asked. */
    private static final int MOST_MATCHES = 8;

    /** What the attempts of one plan share. */
    record Plan(
            IdentityHashMap<Rule, PlanTerm> terms,
            Map<Rule, KeyTerm> keyTerms,
            IndexUse indexUse,
            SearchRoom room,
            Runnable betweenSlices) {}

    private final int runNumber;
    private final Section section;
    private final Plan plan;
    private final PruneBuffers tools;
    private final List<Matches> entries = new ArrayList<>();
    private int firstRow;
    private int endRow;
    private int heldLeaves;
    private boolean postponed;
    private boolean tooLarge;
    private long rowsExamined;

    SectionPruner(int runNumber, Section section, Plan plan, PruneBuffers tools) {
        this.runNumber = runNumber;
        this.section = section;
        this.plan = plan;
        this.tools = tools;
    }

    /** The live files that {@code rule} keeps. Null if that needs more reading than is allowed now, or {@link #isTooLarge}. */
    @Nullable
    Found prune(Rule rule, KeyRange range, RowMask dead) {
        Run run = section.run();
        firstRow = Math.max(Math.max(section.firstRow(), dead.liveFrom()), range.firstRow(run));
        int liveUntil = Math.min(section.endRow(), dead.liveUntil());
        endRow = firstRow < liveUntil ? Math.min(liveUntil, range.endRow(run)) : firstRow;
        Probe probe = firstRow < endRow ? probe(rule) : Probe.NOTHING;
        if (probe == Probe.NOTHING) {
            return postponed ? null : new Found(runNumber, run, List.of(), new RoaringBitmap());
        }
        List<Matches> all = endRow - firstRow == run.rows() ? searchAlone(probe) : null;
        if (all != null) {
            all.forEach(matches -> matches.removeDead(dead));
            return new Found(runNumber, run, all, live(all.get(0).takeUnlisted(), dead));
        }
        tooLarge = endRow - firstRow > Section.MOST_ROWS && probe.mostRows() > Section.MOST_ROWS;
        if (tooLarge) {
            return null;
        }
        RoaringBitmap kept = probe.keep(RoaringBitmap.bitmapOfRange(firstRow, endRow));
        if (postponed) {
            return null;
        }
        RoaringBitmap rows = live(kept, dead);
        entries.forEach(matches -> matches.takeFrom(rows));
        return new Found(runNumber, run, entries, rows);
    }

    /** Answers one indexed term, or a choice of a few, without a bitmap. Null for any other rule. */
    private @Nullable List<Matches> searchAlone(Probe probe) {
        int rows = section.run().rows();
        if (probe instanceof IndexProbe one) {
            Matches matches = one.search(rows);
            return matches == null ? null : List.of(matches);
        }
        if (!(probe instanceof Probe.AnyOf any)
                || any.probes().size() > MOST_MATCHES
                || !any.probes().stream().allMatch(IndexProbe.class::isInstance)
                || any.mostRows() > MOST_ROWS_OF_A_CHOICE) {
            return null;
        }
        List<Matches> all = new ArrayList<>();
        for (Probe one : any.probes()) {
            Matches matches = ((IndexProbe) one).search(rows);
            if (matches == null || !matches.areAllListed()) {
                return null;
            }
            all.add(matches);
        }
        Matches.removeRepeats(all);
        return all;
    }

    private static RoaringBitmap live(RoaringBitmap rows, RowMask dead) {
        if (!rows.isEmpty()) {
            dead.removeFrom(rows);
        }
        return rows;
    }

    private Probe probe(Rule rule) {
        if (rule instanceof Rule.AllOf all) {
            return probeAll(all.rules());
        } else if (rule instanceof Rule.AnyOf any) {
            return probeAny(any.rules());
        } else if (rule instanceof Rule.Keyed keyed) {
            return Objects.requireNonNull(plan.keyTerms.get(rule))
                    .probe(section.run(), () -> probe(keyed.withoutKeys()));
        }
        return probeAll(List.of(rule));
    }

    /** Terms with an index go first, since they need nothing of the run, and take the partition terms along. */
    private Probe probeAll(List<Rule> rules) {
        List<Probe> probes = new ArrayList<>(rules.size());
        boolean[] covered = new boolean[rules.size()];
        for (int i = 0; i < rules.size() && section.isWhole() && section.isWorthIndexing(); i++) {
            PlanTerm term = covered[i] ? null : plan.terms.get(rules.get(i));
            ColumnIndex index = term == null || followsAnother(term, rules) ? null : indexOf(term);
            if (term != null && index != null) {
                Probe probe = byIndex(term, index, rules, covered);
                if (probe == Probe.NOTHING) {
                    return probe;
                }
                probes.add(probe);
            }
        }
        for (int i = 0; i < rules.size(); i++) {
            if (!covered[i]) {
                PlanTerm term = plan.terms.get(rules.get(i));
                Probe probe = term == null ? probe(rules.get(i)) : byBlocks(term);
                if (probe == Probe.NOTHING) {
                    return probe;
                }
                probes.add(probe);
            }
        }
        return probes.size() == 1 ? probes.get(0) : new Probe.AllOf(probes);
    }

    /** Whether this is a partition term that another term's index can test. */
    private boolean followsAnother(PlanTerm term, List<Rule> rules) {
        for (int i = 0; i < rules.size() && term.filter.partition() != null; i++) {
            PlanTerm other = plan.terms.get(rules.get(i));
            ColumnIndex index = other == null || other.filter.partition() != null ? null : indexOf(other);
            if (index != null && index.holdsValuesFor(term.filter)) {
                return true;
            }
        }
        return false;
    }

    private Probe byIndex(PlanTerm term, ColumnIndex index, List<Rule> rules, boolean[] covered) {
        List<PlanTerm> together = new ArrayList<>();
        List<PartitionTest> tests = new ArrayList<>();
        for (int i = 0; i < rules.size(); i++) {
            PlanTerm other = plan.terms.get(rules.get(i));
            PartitionTest test = other == null || other == term ? null : index.testFor(other.filter);
            if (test != null) {
                if (test.passesNothing()) {
                    return Probe.NOTHING;
                }
                tests.add(test);
            }
            if (test != null || other == term) {
                together.add(other);
                covered[i] = true;
            }
        }
        return new IndexProbe(
                term,
                index,
                tests,
                this,
                () -> new Probe.AllOf(together.stream().map(this::byBlocks).toList()));
    }

    private Probe byBlocks(PlanTerm term) {
        return ContradictionProbe.around(TermProbe.of(term, this), section.run(), term.filter.streams());
    }

    private Probe probeAny(List<Rule> rules) {
        List<Probe> probes = new ArrayList<>();
        for (Rule rule : rules) {
            Probe probe = probe(rule);
            if (probe != Probe.NOTHING) {
                probes.add(probe);
            }
        }
        return probes.isEmpty() ? Probe.NOTHING : probes.size() == 1 ? probes.get(0) : new Probe.AnyOf(probes);
    }

    private @Nullable ColumnIndex indexOf(PlanTerm term) {
        ColumnIndex index = plan.indexUse.find(runNumber, term.filter.streams());
        return index != null && !index.isDamaged() && index.canAnswer(term.filter.sieve()) ? index : null;
    }

    Section section() {
        return section;
    }

    PruneBuffers tools() {
        return tools;
    }

    Plan plan() {
        return plan;
    }

    int rowsInRange() {
        return endRow - firstRow;
    }

    int firstPart() {
        return section.run().partOf(firstRow);
    }

    int endPart() {
        return section.run().partOf(endRow - 1) + 1;
    }

    boolean mayHoldLeaves(int count) {
        boolean may = count <= MOST_HELD_LEAVES - heldLeaves;
        heldLeaves += may ? count : 0;
        return may;
    }

    /** Those of these matches that are kept in the end need not be read from the run. */
    void offerEntries(Matches matches) {
        if (matches.count() > 0 && entries.size() < MOST_MATCHES) {
            entries.add(matches);
        }
    }

    /** Whether the run could have this index, and does not. If other plans are waiting for it, the attempt is void. */
    boolean lacksIndex(FacetStreams streams) {
        Run run = section.run();
        boolean lacks = Section.whole(run).isWorthIndexing() && plan.indexUse.find(runNumber, streams) == null;
        postponed = postponed || (lacks && plan.indexUse.givesWayToBuilders(section, streams));
        return lacks;
    }

    /** After the first refusal the attempt is void, and ends as soon as it can. */
    boolean mayReadWithoutIndex(FacetStreams streams, int rows) {
        postponed = postponed || !plan.indexUse.tryCharge(streams, rows);
        return !postponed;
    }

    void noteReadWithoutIndex(FacetStreams streams, int rows) {
        if (rows > 0 && !postponed) {
            plan.indexUse.noteRead(section.run(), streams, rows);
        }
    }

    void noteExamined(long rows) {
        rowsExamined += rows;
    }

    /** In blocks and in indexes. */
    long rowsExamined() {
        return rowsExamined;
    }

    boolean isPostponed() {
        return postponed;
    }

    /** Whether so much of the run may be read or kept that it must be pruned a section at a time. */
    boolean isTooLarge() {
        return tooLarge;
    }
}
