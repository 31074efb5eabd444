package dev.ledgerline.core.table;

import dev.ledgerline.core.cluster.WorkerLeases;
import dev.ledgerline.core.log.replay.CompactionPolicy;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.upkeep.cleanup.Cleaner;
import dev.ledgerline.core.upkeep.vacuum.VacuumSchedule;

/**
 * What a table that gets no further request will need.
 *
 * @param dueMillis when its sequencer will have work; {@link #NEVER} if it will not
 * @param wantsWorkers whether it may have tasks that wait for a worker
 */
record UpkeepNeed(long dueMillis, boolean wantsWorkers) {
    static final long NEVER = Long.MAX_VALUE;
    static final UpkeepNeed NONE = new UpkeepNeed(NEVER, false);

    /** May search the log. */
    static UpkeepNeed of(TableLog table, TableState state) {
        if (!state.exists()) {
            return NONE;
        }
        return new UpkeepNeed(
                isBehind(state)
                        ? state.timeMillis()
                        : Math.min(
                                Cleaner.dueMillis(table, state).orElse(NEVER),
                                VacuumSchedule.dueMillis(state).orElse(NEVER)),
                WorkerLeases.wantsWorkers(table, state));
    }

    private static boolean isBehind(TableState state) {
        return state.isCheckpointDue()
                || hasLeases(state)
                || !CompactionPolicy.forFiles(state.files(), run -> true).isEmpty();
    }

    /** Whether it has merges or pins, which lapse only under the eyes of a sequencer. */
    static boolean hasLeases(TableState state) {
        return !state.merges().isEmpty() || !state.upkeep().pins().isEmpty();
    }
}
