package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RemovalDate;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The kinds of records that are kept in runs of their own, where no plan reads them. */
public enum RecordKind {
    /** Removed paths, until vacuum has deleted their files. */
    @Tag("removals")
    REMOVALS,
    /** Receipts, as {@link KeyRows}. */
    @Tag("keys")
    KEYS;

    /** Merges at least one run of this kind, and reads the result back. */
    public RunRef merge(List<DatedRun> runs, Storage from, Storage into, long bornSlot, Cores.Priority priority) {
        List<MaskedRun> inputs = from.openWhole(DatedRun.refs(runs));
        if (this == KEYS) {
            return Objects.requireNonNull(into.merge(inputs, bornSlot, priority));
        }
        Map<RunId, RemovalDate> dates = new HashMap<>();
        runs.forEach(run -> dates.put(run.id(), new RemovalDate(run.newestVersion(), run.newestMillis())));
        return Objects.requireNonNull(
                into.readBack(RunMerger.mergeRemovals(inputs, dates, into.runs(), bornSlot, priority), priority));
    }
}
