package dev.ledgerline.core.interval;

import dev.ledgerline.core.condition.Facet;
import dev.ledgerline.core.condition.Rule;
import dev.ledgerline.core.run.StreamId;
import org.jspecify.annotations.Nullable;

/** A term ready to run: where its intervals come from, and the sieve for that class of intervals. */
public record Filter(FacetStreams streams, Sieve sieve) {
    public static Filter of(Rule.Term term) {
        FacetStreams streams = new FacetStreams(term.facet(), false);
        Sieve sieve = streams.byteKeys ? null : LongSieve.of(term.test());
        return sieve == null
                ? new Filter(new FacetStreams(term.facet(), true), ByteSieve.of(term.test()))
                : new Filter(streams, sieve);
    }

    /** The partition values that decide this term, or null if statistics do. */
    public @Nullable StreamId partition() {
        return streams.readsStatistics() ? null : streams.presence;
    }

    /** Whether the term keeps just the files whose partition value is null. Any other partition term drops those. */
    public boolean wantsNullPartition() {
        return streams.aspect == Facet.Aspect.NULL_PARTITION;
    }
}
