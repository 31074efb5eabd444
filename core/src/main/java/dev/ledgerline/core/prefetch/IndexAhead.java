package dev.ledgerline.core.prefetch;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Indexes large changes before they land, so that plans are as quick just after one as before. */
public final class IndexAhead {
    private static final Logger LOG = LoggerFactory.getLogger(IndexAhead.class);

    private IndexAhead() {}

    public static void ahead(Storage storage, Planner planner, TableState state, List<RunRef> adds) {
        List<Run> runs = adds.stream()
                .filter(ref -> !ref.isInline())
                .map(storage.runs()::open)
                .toList();
        try {
            List<MaskedRun> like = runs.isEmpty() ? List.of() : storage.open(state.files());
            runs.forEach(run -> planner.prepare(run, like));
        } catch (LedgerlineException e) {
            // The state may be old. Whoever needs the object deals with its loss.
            LOG.debug("Not indexing ahead: {}", e.detail());
        }
    }
}
