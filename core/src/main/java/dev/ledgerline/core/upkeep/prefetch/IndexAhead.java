package dev.ledgerline.core.upkeep.prefetch;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Indexes large changes before they land, so that plans are as quick just after one as before. */
public final class IndexAhead {
    private static final Logger LOG = LoggerFactory.getLogger(IndexAhead.class);

    /** If the builders are busy for longer, the change goes ahead, and is indexed in the background. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    private IndexAhead() {}

    public static void ahead(Storage storage, Planner planner, TableState state, List<RunRef> adds) {
        List<Run> runs = adds.stream()
                .filter(Indexes::isWorthIndexing)
                .map(storage.runs()::open)
                .toList();
        try {
            for (Run run : runs) {
                List<FacetStreams> columns = IndexedColumn.streamsOf(state);
                Cores cores = Indexes.areStored(run.ref()) ? storage.resources().cores() : Cores.inline();
                cores.forEachBlocking(columns, planner.indexer().builders(), column -> planner.indexer()
                        .build(run, column, PATIENCE));
            }
        } catch (LedgerlineException e) {
            // The state may be old. Whoever needs the object deals with its loss.
            LOG.debug("Not indexing ahead: {}", e.detail());
        }
    }
}
