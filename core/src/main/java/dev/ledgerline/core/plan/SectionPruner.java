package dev.ledgerline.core.plan;

import dev.ledgerline.core.condition.Rule;
import dev.ledgerline.core.index.ColumnIndex;
import dev.ledgerline.core.index.Section;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.run.Run;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** One attempt to prune one section. For one thread. */
final class SectionPruner {
    private final Section section;
    private final IdentityHashMap<Rule, PlanTerm> terms;
    private final Map<Rule, KeyTerm> keyTerms;
    private final IndexUse indexUse;
    private final PruneBuffers tools;
    private int firstPart;
    private int endPart;
    private boolean postponed;
    private long rowsExamined;

    SectionPruner(
            Section section,
            IdentityHashMap<Rule, PlanTerm> terms,
            Map<Rule, KeyTerm> keyTerms,
            IndexUse indexUse,
            PruneBuffers tools) {
        this.section = section;
        this.terms = terms;
        this.keyTerms = keyTerms;
        this.indexUse = indexUse;
        this.tools = tools;
    }

    /** The rows, dead or alive, that {@code rule} keeps; null if that needs more reading than is allowed now. */
    @Nullable
    RoaringBitmap prune(Rule rule, KeyRange range) {
        Run run = section.run();
        int first = Math.max(section.firstRow(), range.firstRow(run));
        int end = first < section.endRow() ? Math.min(section.endRow(), range.endRow(run)) : first;
        if (first >= end) {
            return new RoaringBitmap();
        }
        firstPart = run.partOf(first);
        endPart = run.partOf(end - 1) + 1;
        RoaringBitmap kept = probe(rule).keep(RoaringBitmap.bitmapOfRange(first, end));
        return postponed ? null : kept;
    }

    private Probe probe(Rule rule) {
        if (rule instanceof Rule.AllOf all) {
            return probeAll(all.rules());
        } else if (rule instanceof Rule.AnyOf any) {
            return probeAny(any.rules());
        } else if (rule instanceof Rule.Keyed keyed) {
            return Objects.requireNonNull(keyTerms.get(rule)).probe(section.run(), () -> probe(keyed.withoutKeys()));
        }
        PlanTerm term = Objects.requireNonNull(terms.get(rule));
        return ContradictionProbe.around(TermProbe.of(term, this), section.run(), term.filter.streams());
    }

    private Probe probeAll(List<Rule> rules) {
        List<Probe> probes = new ArrayList<>();
        for (Rule rule : rules) {
            Probe probe = probe(rule);
            if (probe == Probe.NOTHING) {
                return probe;
            }
            probes.add(probe);
        }
        return new Probe.AllOf(probes);
    }

    private Probe probeAny(List<Rule> rules) {
        List<Probe> probes = new ArrayList<>();
        for (Rule rule : rules) {
            Probe probe = probe(rule);
            if (probe != Probe.NOTHING) {
                probes.add(probe);
            }
        }
        return probes.isEmpty() ? Probe.NOTHING : new Probe.AnyOf(probes);
    }

    Section section() {
        return section;
    }

    PruneBuffers tools() {
        return tools;
    }

    int firstPart() {
        return firstPart;
    }

    int endPart() {
        return endPart;
    }

    /** Null also once the attempt is void. */
    @Nullable
    ColumnIndex indexOf(FacetStreams streams) {
        ColumnIndex index = postponed ? null : indexUse.find(section, streams);
        postponed = postponed
                || (index == null && section.isWorthIndexing() && indexUse.givesWayToBuilders(section, streams));
        return index;
    }

    /** After the first refusal the attempt is void, and ends as soon as it can. */
    boolean mayReadWithoutIndex(FacetStreams streams, int rows) {
        postponed = postponed || (section.isWorthIndexing() && !indexUse.tryCharge(streams, rows));
        return !postponed;
    }

    void noteExamined(int rows) {
        rowsExamined += rows;
    }

    /** In blocks and in indexes. */
    long rowsExamined() {
        return rowsExamined;
    }

    boolean isPostponed() {
        return postponed;
    }

    void noteReadWithoutIndex(FacetStreams streams, int rows) {
        if (section.isWorthIndexing() && rows > 0 && !postponed) {
            indexUse.noteRead(section, streams, rows);
        }
    }
}
