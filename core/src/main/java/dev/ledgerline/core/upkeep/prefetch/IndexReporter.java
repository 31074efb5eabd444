package dev.ledgerline.core.upkeep.prefetch;

import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.index.Demand;
import dev.ledgerline.core.interval.FacetStreams;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.upkeep.indexing.AdoptionPolicy;
import dev.ledgerline.core.upkeep.indexing.CurrentColumns;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells a table's sequencer which indexes this process's plans use and lack, and the plans which are coming. For one thread at a time. */
public final class IndexReporter {
    /** Plans stop waiting for a column of which no further index has appeared for this long. */
    private static final Duration STALLED_AFTER = Duration.ofSeconds(15);

    /** The store may be full or read-only, and then each attempt is a failed takeover. */
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(30);

    private record Progress(long runsLacking, long sinceNanos) {}

    private final TableLog table;
    private final Platform platform;
    private final Router router;
    private final RunKeeper keeper;
    private final Demand demand;
    private final Map<FacetStreams, Progress> progress = new HashMap<>();
    private long notBeforeNanos;

    public IndexReporter(TableLog table, Planner planner, Router router, RunKeeper keeper) {
        this.table = table;
        this.platform = table.storage().platform();
        this.router = router;
        this.keeper = keeper;
        this.demand = planner.indexes().watch(table.storage().store(), new CurrentColumns(table));
        this.notBeforeNanos = platform.nanoTime();
    }

    public void runDue() {
        followBuilds();
        TableState state = table.head().peek();
        if (!state.exists() || platform.nanoTime() - notBeforeNanos < 0) {
            return;
        }
        List<String> used = idsOf(demand.takeUsed());
        List<String> missed = idsOf(
                demand.takeMissed(AdoptionPolicy.missedRowsToAdopt(state.files().liveFiles())));
        boolean isNews = !missed.isEmpty()
                || state.upkeep().adopted().stream()
                        .anyMatch(column ->
                                used.contains(column.id()) && AdoptionPolicy.isStale(column, table.nowMillis()));
        if (isNews) {
            notBeforeNanos = platform.nanoTime() + REST_AFTER_FAILURE.toNanos();
            router.send(new Request.NoteIndexUse(used, missed));
            notBeforeNanos = platform.nanoTime();
        }
    }

    private void followBuilds() {
        long nowNanos = platform.nanoTime();
        Map<FacetStreams, Long> lacking = keeper.runsLackingIndexes();
        progress.entrySet().removeIf(known -> lacking.getOrDefault(known.getKey(), 0L) != known.getValue().runsLacking);
        lacking.forEach((column, runs) -> progress.putIfAbsent(column, new Progress(runs, nowNanos)));
        // Columns are built in turn, so progress in one is progress in all.
        boolean isMoving =
                progress.values().stream().anyMatch(each -> nowNanos - each.sinceNanos < STALLED_AFTER.toNanos());
        demand.setBuilding(isMoving ? lacking.keySet() : Set.of());
    }

    private static List<String> idsOf(Set<FacetStreams> columns) {
        return columns.stream().map(FacetStreams::toString).sorted().toList();
    }
}
