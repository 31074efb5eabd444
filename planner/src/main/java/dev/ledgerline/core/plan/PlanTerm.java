package dev.ledgerline.core.plan;

import dev.ledgerline.core.condition.Facet;
import dev.ledgerline.core.condition.Rule;
import dev.ledgerline.core.interval.Filter;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;

/** A term during one plan, and a tally of the work done for it. Thread-safe. */
final class PlanTerm {
    final Filter filter;
    final AtomicLong partsSkipped = new AtomicLong();
    final AtomicLong indexesUsed = new AtomicLong();
    final AtomicLong indexPagesRead = new AtomicLong();
    final AtomicLong blocksSkipped = new AtomicLong();
    final AtomicLong blocksRead = new AtomicLong();
    final AtomicLong rowsRead = new AtomicLong();
    private final Facet facet;

    PlanTerm(Rule.Term term) {
        this.facet = term.facet();
        this.filter = Filter.of(term);
    }

    Explanation.Term explain() {
        return new Explanation.Term(
                facet.name(),
                facet.aspect().name().toLowerCase(Locale.ROOT),
                filter.sieve().steps(),
                partsSkipped.get(),
                indexesUsed.get(),
                indexPagesRead.get(),
                blocksSkipped.get(),
                blocksRead.get(),
                rowsRead.get());
    }
}
