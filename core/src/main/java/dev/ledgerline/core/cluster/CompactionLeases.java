package dev.ledgerline.core.cluster;

import dev.ledgerline.api.Lease;
import dev.ledgerline.core.compaction.Compactor;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.state.TableState;
import java.util.Optional;

/** Asks the sequencer for compactions on behalf of the workers that ask this coordinator. Thread-safe. */
public final class CompactionLeases {
    private final TableLog table;
    private final Router router;

    public CompactionLeases(TableLog table, Router router) {
        this.table = table;
        this.router = router;
    }

    /** A large compaction for a worker, if the table is big enough to have any. */
    public Optional<Lease> take() {
        TableState state = table.head().peek();
        if (!state.exists()
                || state.files().liveFiles() <= Compactor.LARGE_ROWS
                || state.sequencerAddress().isEmpty()) {
            return Optional.empty();
        }
        RunId id = router.ask(new Request.TakeCompaction()).job();
        if (id == null) {
            return Optional.empty();
        }
        return Optional.of(new Lease(table.name(), Lease.COMPACTION, id.toString(), 0, null));
    }
}
