package dev.ledgerline.core.plan;

import dev.ledgerline.core.condition.Rule;
import dev.ledgerline.core.keys.KeyCursor;
import dev.ledgerline.core.keys.KeyIndex;
import dev.ledgerline.core.keys.RunKeys;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/** A look-up of keys during one plan, and a tally of the work done for it. Thread-safe. */
final class KeyTerm {
    private final Rule.Keyed rule;
    private final AtomicLong indexesUsed = new AtomicLong();
    private final AtomicLong pagesRead = new AtomicLong();

    KeyTerm(Rule.Keyed rule) {
        this.rule = rule;
    }

    /** Has a remote store fetch what {@link #probe} will read in these runs, and waits. */
    void prefetch(List<MaskedRun> files) {
        RunKeys.prefetch(
                files.stream().map(run -> run.run().keys()).toList(),
                rule.facet().column(),
                rule.hashes());
    }

    /** @param byBounds is asked for only if some of the run's rows have no keys */
    Probe probe(Run run, Supplier<Probe> byBounds) {
        KeyIndex index = run.keys(rule.facet().column());
        if (!index.exists()) {
            return byBounds.get();
        }
        KeyCursor cursor = index.cursor();
        RoaringBitmap holders = cursor.rowsWith(rule.hashes());
        indexesUsed.incrementAndGet();
        pagesRead.addAndGet(cursor.pagesRead());
        RoaringBitmap withoutKeys = index.rowsWithoutKeys();
        Probe others = withoutKeys.isEmpty() ? Probe.NOTHING : byBounds.get();
        return holders.isEmpty() && others == Probe.NOTHING
                ? Probe.NOTHING
                : new KeyProbe(holders, withoutKeys, others);
    }

    Explanation.Term explain() {
        return new Explanation.Term(
                rule.facet().name(), "keys", rule.hashes().length, 0, indexesUsed.get(), pagesRead.get(), 0, 0, 0);
    }

    private record KeyProbe(RoaringBitmap holders, RoaringBitmap withoutKeys, Probe byBounds) implements Probe {
        @Override
        public long mostRows() {
            return holders.getLongCardinality() + Math.min(withoutKeys.getLongCardinality(), byBounds.mostRows());
        }

        @Override
        public RoaringBitmap keep(RoaringBitmap candidates) {
            RoaringBitmap kept = RoaringBitmap.and(candidates, holders);
            RoaringBitmap undecided = RoaringBitmap.and(candidates, withoutKeys);
            if (!undecided.isEmpty()) {
                kept.or(byBounds.keep(undecided));
            }
            return kept;
        }
    }
}
