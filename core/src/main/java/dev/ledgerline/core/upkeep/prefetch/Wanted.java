package dev.ledgerline.core.upkeep.prefetch;

import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.write.merge.ResultIndexes;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Something of a run that a process should have at hand.
 *
 * @param built where another coordinator has left the small run's indexes
 */
record Wanted(RunRef run, Need need, List<FacetStreams> columns, ResultIndexes.@Nullable Stored built) {
    Wanted(RunRef run, Need need, List<FacetStreams> columns) {
        this(run, need, columns, null);
    }

    Wanted builtAt(ResultIndexes.@Nullable Stored place) {
        return new Wanted(run, need, columns, place);
    }

    /** In the order in which they are fetched, which is that of their use for each byte. */
    enum Need {
        /** The head of one column's stored index. */
        HEAD,
        /** Paths, sizes and filters. If its indexes are not stored, also those of the columns. */
        ENTRIES,
        FILTERS,
        /** All of one column's stored index. */
        INDEX,
        KEYS
    }

    /** Whether it may be divided among the members. */
    boolean isShared() {
        return need == Need.INDEX || need == Need.KEYS || (need == Need.ENTRIES && !Runs.isSmall(run));
    }

    FacetStreams column() {
        return columns.get(0);
    }

    /** References are costly to compare, and each round compares many. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Wanted that
                && run.id().equals(that.run.id())
                && need == that.need
                && columns.equals(that.columns);
    }

    @Override
    public int hashCode() {
        return Objects.hash(run.id(), need.name(), columns);
    }
}
