package dev.ledgerline.core.plan;

import dev.ledgerline.core.condition.Rule;
import dev.ledgerline.core.interval.FacetReader;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.interval.Filter;
import dev.ledgerline.core.interval.Intervals;
import dev.ledgerline.core.run.ContradictedRows;
import dev.ledgerline.core.run.Run;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rules out the small runs of recent commits before a plan begins work on each. There can be hundreds, and most hold
 * nothing for it. Each run keeps its decoded intervals, so this reads nothing. For one plan, on one thread.
 */
final class InlineIntervals {
    private static final int MOST_ROWS = 128;
    private static final int FIXED_BYTES = 400;

    private final Map<Rule, PlanTerm> terms;
    private final int[] passed = new int[MOST_ROWS];
    private @Nullable FacetReader reader;

    /** @param intervals null if they may be contradicted, and so rule nothing out */
    private record Decoded(@Nullable Intervals intervals) {
        long retainedBytes() {
            return FIXED_BYTES + (intervals == null ? 0 : intervals.retainedBytes());
        }
    }

    InlineIntervals(Map<Rule, PlanTerm> terms) {
        this.terms = terms;
    }

    /** False only if {@code rule} keeps none of the run's files. */
    boolean mayMatch(Run run, Rule rule) {
        if (run.rows() > MOST_ROWS || !run.ref().isInline()) {
            return true;
        } else if (rule instanceof Rule.AllOf all) {
            return !anyGives(false, run, all.rules());
        } else if (rule instanceof Rule.AnyOf any) {
            return anyGives(true, run, any.rules());
        } else if (rule instanceof Rule.Keyed keyed) {
            return run.keys(keyed.facet().column()).exists() || mayMatch(run, keyed.withoutKeys());
        }
        Filter filter = Objects.requireNonNull(terms.get(rule)).filter;
        Intervals intervals = run.derived(filter.streams(), () -> decode(run, filter.streams()), Decoded::retainedBytes)
                .intervals();
        return intervals == null || filter.sieve().select(intervals, passed) > 0;
    }

    private boolean anyGives(boolean answer, Run run, List<Rule> rules) {
        for (Rule rule : rules) {
            if (mayMatch(run, rule) == answer) {
                return true;
            }
        }
        return false;
    }

    private Decoded decode(Run run, FacetStreams streams) {
        if (run.part(0).blockCount() > 1 || (streams.readsStatistics() && ContradictedRows.mayBeIn(run))) {
            return new Decoded(null);
        }
        reader = reader == null ? new FacetReader() : reader;
        Intervals own = streams.newIntervals();
        own.addRange(reader.read(streams, run.part(0), 0), 0, run.rows());
        return new Decoded(own);
    }
}
