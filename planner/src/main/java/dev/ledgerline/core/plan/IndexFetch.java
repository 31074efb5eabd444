package dev.ledgerline.core.plan;

import dev.ledgerline.core.cache.CachedObject;
import dev.ledgerline.core.index.ColumnIndex;
import dev.ledgerline.core.index.IndexReader;
import dev.ledgerline.core.index.WantedPages;
import dev.ledgerline.core.interval.Sieve;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.runtime.Cores;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;

/**
 * Has a remote store fetch what a plan will read of indexes that are not local yet, for all runs side by side: one round
 * for branches and one for leaves. The dead rows come meanwhile. For one thread, and one use.
 */
final class IndexFetch {
    /** A plan with more searches or leaves is no small one, and fetches the rest as it goes. */
    private static final int MOST_SEARCHES = 2048;

    private static final int MOST_RANGES = 8192;

    private record Search(ColumnIndex index, WantedPages underRoot) {}

    private final Cores cores;
    private final IndexUse indexUse;
    private final IndexReader reader;
    private final List<Search> searches = new ArrayList<>();
    private final List<CachedObject.Range> ranges = new ArrayList<>();

    IndexFetch(Cores cores, IndexUse indexUse, IndexReader reader) {
        this.cores = cores;
        this.indexUse = indexUse;
        this.reader = reader;
    }

    /** @param required those of the terms that every planned file passes */
    void add(int runNumber, MaskedRun files, List<PlanTerm> terms, List<PlanTerm> required) {
        int before = searches.size();
        for (PlanTerm term : files.run().isRemote() ? terms : List.<PlanTerm>of()) {
            ColumnIndex index = indexUse.find(runNumber, term.filter.streams());
            if (index != null && !index.isLocal() && !rulesOut(index, required)) {
                add(index, term.filter.sieve());
            }
        }
        if (searches.size() > before && !files.dead().isLoaded()) {
            var unused = cores.submitBlocking(Executors.callable(files.dead()::load));
        }
    }

    private void add(ColumnIndex index, Sieve sieve) {
        if (searches.size() < MOST_SEARCHES && ranges.size() < MOST_RANGES && index.canAnswer(sieve)) {
            WantedPages underRoot = reader.searchRoot(index, sieve);
            if (!IndexProbe.isBroad(index, underRoot, sieve)) {
                searches.add(new Search(index, underRoot));
                index.locate(underRoot, ranges);
            }
        }
    }

    private static boolean rulesOut(ColumnIndex index, List<PlanTerm> required) {
        return required.stream()
                .map(term -> index.testFor(term.filter))
                .anyMatch(test -> test != null && test.passesNothing());
    }

    void await() {
        if (searches.isEmpty()) {
            return;
        }
        CachedObject.fetchAll(ranges);
        ranges.clear();
        for (Search search : searches) {
            WantedPages leaves = reader.findLeaves(search.index, search.underRoot, MOST_RANGES);
            if (leaves != null && ranges.size() + leaves.count() <= MOST_RANGES) {
                search.index.locate(leaves, ranges);
            }
        }
        CachedObject.fetchAll(ranges);
    }
}
