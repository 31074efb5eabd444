package dev.ledgerline.core.table;

import dev.ledgerline.core.run.RunRef;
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
        ahead(storage, planner, state, change.adds());
    }

    static void ahead(Storage storage, Planner planner, TableState state, List<RunRef> runs) {
        for (RunRef ref : runs) {
            if (!ref.isInline()) {
                try {
                    planner.prepare(storage.runs().open(ref), storage.open(state.files()));
                } catch (CorruptException e) {
                    // The state may be old. Whoever needs the object deals with its loss.
                    LOG.debug("Not indexing ahead: {}", e.detail());
                }
            }
        }
    }
}
