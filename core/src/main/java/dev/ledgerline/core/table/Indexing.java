package dev.ledgerline.core.table;

import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.scan.Planner;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Indexes large changes before they land, so that plans are as quick just after one as before. */
final class Indexing {
    private static final Logger LOG = LoggerFactory.getLogger(Indexing.class);

    private Indexing() {}

    static void ahead(Storage storage, Planner planner, TableState state, Change change) {
        ahead(
                storage,
                planner,
                state,
                change.adds().stream()
                        .filter(ref -> !ref.isInline())
                        .map(storage.runs()::open)
                        .toList());
    }

    static void ahead(Storage storage, Planner planner, TableState state, List<Run> runs) {
        List<MaskedRun> like = runs.isEmpty() ? List.of() : storage.open(state.files());
        for (Run run : runs) {
            try {
                planner.prepare(run, like);
            } catch (CorruptException e) {
                // The state may be old. Whoever needs the object deals with its loss.
                LOG.debug("Not indexing ahead: {}", e.detail());
            }
        }
    }
}
