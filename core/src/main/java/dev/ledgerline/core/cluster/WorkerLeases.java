package dev.ledgerline.core.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.Lease;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.upkeep.compaction.Compactor;
import dev.ledgerline.core.upkeep.fill.KeylessRows;
import dev.ledgerline.core.upkeep.job.Grant;
import dev.ledgerline.core.write.merge.MergeObjects;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks a table's sequencer for tasks on behalf of the workers that ask this coordinator. Thread-safe. */
public final class WorkerLeases {
    private final TableLog table;
    private final Router router;
    private final Recovery recovery;
    private final LeaseGate gate;
    private final KeylessRows keyless;

    public WorkerLeases(TableLog table, Router router, Recovery recovery) {
        this.table = table;
        this.router = router;
        this.recovery = recovery;
        this.keyless = new KeylessRows(table.storage());
        this.gate = new LeaseGate(table.storage().platform()::nanoTime);
    }

    /**
     * A task for a worker.
     *
     * @param pause how long another coordinator is left alone after it had none
     */
    public Optional<Lease> take(Duration pause) {
        TableState state = table.head().peek();
        if (!mayHaveTasks(state) && !lacksKeys(keyless, state)) {
            return Optional.empty();
        }
        Supplier<Optional<Lease>> ask = () -> recovery.around(this::ask);
        return table.head().leads(state) ? ask.get() : gate.ask(pause, ask);
    }

    /** Most of a store's tables are too small to have any, and cost no call. */
    private static boolean mayHaveTasks(TableState state) {
        return state.merges().stream().anyMatch(Entry.MergeOpened::forWorkers)
                || (state.exists()
                        && !state.sequencerAddress().isEmpty()
                        && (state.files().liveFiles() > Compactor.LARGE_ROWS
                                || !state.definition().keyColumns().isEmpty()))
                || mayNeedPacking(state);
    }

    /** Whether it may have work that only a worker can do. */
    public static boolean wantsWorkers(TableLog table, TableState state) {
        return state.merges().stream().anyMatch(Entry.MergeOpened::forWorkers)
                || mayNeedPacking(state)
                || lacksKeys(new KeylessRows(table.storage()), state);
    }

    private static boolean mayNeedPacking(TableState state) {
        return state.exists()
                && state.definition().hasAutomaticUpkeep()
                && state.files().liveFiles() > 1;
    }

    /** Such a table gets a sequencer if it has none, as after an import. */
    private static boolean lacksKeys(KeylessRows keyless, TableState state) {
        try {
            return !keyless.in(state).isEmpty();
        } catch (CorruptException damaged) {
            // Its plans report that, and the worker goes on to other tables.
            return false;
        }
    }

    private Optional<Lease> ask() {
        return Optional.ofNullable(router.ask(new Request.TakeLease()).grant())
                .map(grant ->
                        new Lease(table.name(), grant.kind(), grant.job().toString(), grant.task(), workOf(grant)));
    }

    private @Nullable JsonNode workOf(Grant grant) {
        return grant.kind().equals(Lease.MERGE)
                ? new MergeObjects(table.storage(), grant.job())
                        .plan()
                        .request()
                        .work()
                : null;
    }
}
