package dev.ledgerline.core.plan;

import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.run.ContradictedRows;
import dev.ledgerline.core.run.Run;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Passes the files in which the statistics that a term reads are contradicted. Bounds, blocks and indexes take every
 * statistic at its word, and this gives back what they ruled out on such grounds.
 */
record ContradictionProbe(Run run, FacetStreams streams) implements Probe {
    static Probe around(Probe term, Run run, FacetStreams streams) {
        return streams.readsStatistics() && ContradictedRows.mayBeIn(run)
                ? new Probe.AnyOf(List.of(term, new ContradictionProbe(run, streams)))
                : term;
    }

    /** They are too rare to decide which term goes first. */
    @Override
    public long mostRows() {
        return 0;
    }

    @Override
    public RoaringBitmap keep(RoaringBitmap candidates) {
        return streams.contradictedAmong(candidates, run);
    }
}
