package dev.ledgerline.core.interval;

import dev.ledgerline.core.condition.Rule;

/** A term ready to run: where its intervals come from, and the sieve for that class of intervals. */
public record Filter(FacetStreams streams, Sieve sieve) {
    public static Filter of(Rule.Term term) {
        FacetStreams streams = new FacetStreams(term.facet(), false);
        Sieve sieve = streams.byteKeys ? null : LongSieve.of(term.test());
        return sieve == null
                ? new Filter(new FacetStreams(term.facet(), true), ByteSieve.of(term.test()))
                : new Filter(streams, sieve);
    }
}
