package dev.ledgerline.server.monitor;

import dev.ledgerline.core.cache.SharedCache;
import dev.ledgerline.core.cluster.members.Member;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.memory.Cache;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.TableStatus;
import dev.ledgerline.core.upkeep.job.StatementBoard;
import dev.ledgerline.server.admission.Lane;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The metrics that are read off the process and its open tables at each scrape. */
record StateMetrics(Vitals vitals, Ledger ledger, StatementBoard statements) implements MultiCollector {
    private static final String PREFIX = "ledgerline_";
    private static final double SECONDS_PER_NANO = 1e-9;

    @Override
    public MetricSnapshots collect() {
        return new MetricSnapshots(Stream.of(
                        memory(), disk(), store(), members(), sharing(), lanes(), tables(), sizes(), workers(),
                        vacuum())
                .flatMap(List::stream)
                .toList());
    }

    private List<MetricSnapshot> memory() {
        Cache cache = vitals.resources().cache();
        var uses = new Rows<>("use", vitals.memoryByUse().entrySet(), Map.Entry::getKey);
        return List.of(
                gauge("memory_used_bytes", "Counted heap memory.", uses.each(Map.Entry::getValue)),
                gauge("memory_budget_bytes", "What the counted uses may add up to.", only(vitals.budgetBytes())),
                gauge("resident_bytes", "The process's resident set.", only(vitals.residentBytes())),
                gauge("resident_peak_bytes", "The most that was ever resident.", only(vitals.peakResidentBytes())),
                gauge("resident_limit_bytes", "The value of --memory.", only(vitals.residentLimitBytes())),
                counter("cache_hits", "Look-ups that the memory cache answered.", only(cache.hits())),
                counter("cache_misses", "Look-ups that it did not.", only(cache.misses())));
    }

    private List<MetricSnapshot> disk() {
        LocalDisk disk = vitals.resources().disk();
        return List.of(
                gauge("spill_bytes", "Local disk held by sorts and merges.", only(disk.spillBytes())),
                gauge("disk_cache_bytes", "Local disk held by caches, which give way.", only(disk.cacheBytes())),
                gauge("disk_held_bytes", "Of those, paths and indexes of live runs.", only(disk.heldBytes())),
                gauge(
                        "disk_share_bytes",
                        "Of those, all but extra copies of other members' shares.",
                        only(disk.shareBytes())),
                gauge(
                        "indexing",
                        "1 while column indexes are built.",
                        only(ledger.planner().isIndexing() ? 1 : 0)),
                gauge("spill_cap_bytes", "The cap on both together.", only(disk.capBytes())));
    }

    private List<MetricSnapshot> store() {
        IoScheduler io = vitals.resources().io();
        return List.of(
                counter("store_calls", "Calls to a remote store.", only(io.calls())),
                counter("store_hedges", "Further copies that were sent of late calls.", only(io.hedges())),
                gauge("store_calls_waiting", "Calls that wait for a connection.", only(io.waitingCalls())),
                gauge(
                        "store_background_rate_bytes",
                        "What background work may move each second.",
                        only(io.backgroundBytesPerSecond())));
    }

    private List<MetricSnapshot> members() {
        var members = new Rows<>("member", ledger.members().all(), Member::address);
        return List.of(
                gauge(
                        "member_alive",
                        "1 if it answered this coordinator's last greeting.",
                        members.each(member -> member.isAlive() ? 1 : 0)),
                gauge("member_ready", "1 if it wants traffic.", members.each(member -> member.isReady() ? 1 : 0)),
                gauge(
                        "member_reply_seconds",
                        "What it has lately taken to answer this coordinator, on average.",
                        members.each(
                                member -> ledger.members().replyTimeOf(member).toNanos()),
                        SECONDS_PER_NANO),
                gauge(
                        "member_share_bytes",
                        "What its local disk must hold, without extra copies.",
                        members.each(member -> member.report().disk().shareBytes())));
    }

    private List<MetricSnapshot> sharing() {
        SharedCache.Traffic traffic = SharedCache.trafficOf(ledger.store());
        return List.of(
                counter("fetched_bytes", "Read from a remote store in ranges.", only(traffic.fetchedBytes())),
                counter("borrowed_bytes", "Read from other members' disks.", only(traffic.borrowedBytes())),
                counter("lent_bytes", "Sent to other members from this disk.", only(traffic.lentBytes())),
                counter("borrow_misses", "Ranges that no other member supplied.", only(traffic.missedRanges())),
                counter(
                        "borrow_hedges",
                        "Late requests to other members that were also sent to the next.",
                        only(traffic.hedges())));
    }

    private List<MetricSnapshot> lanes() {
        var lanes = new Rows<>("lane", vitals.admission().lanes(), Lane::name);
        return List.of(
                gauge(
                        "connections",
                        "Open connections.",
                        only(vitals.connections().getAsInt())),
                gauge("lane_places", "Requests that may run at once.", lanes.each(Lane::places)),
                gauge("lane_running", "Requests that hold a place.", lanes.each(Lane::running)),
                gauge(
                        "lane_overloaded",
                        "1 while the newest requests go first.",
                        lanes.each(lane -> lane.isOverloaded() ? 1 : 0)),
                gauge("lane_waiting", "Requests that wait for one.", lanes.each(Lane::waiting)));
    }

    private List<MetricSnapshot> tables() {
        var tables = new Rows<>("table", ledger.status(), TableStatus::name);
        return List.of(
                gauge("table_version", "The newest version seen here.", tables.each(TableStatus::version)),
                gauge("table_live_files", "Live files.", tables.each(TableStatus::liveFiles)),
                gauge("table_open_merges", "Open merges.", tables.each(TableStatus::openMerges)),
                gauge("table_runs", "Runs that every plan and commit consults.", tables.each(TableStatus::runs)),
                gauge(
                        "table_cold_rows",
                        "Rows whose paths have yet to be fetched.",
                        tables.each(TableStatus::coldRows)),
                gauge(
                        "checkpoint_lag_versions",
                        "Versions since the newest checkpoint.",
                        tables.each(table -> table.version() - table.lastCheckpoint())),
                gauge(
                        "checkpoint_interval_versions",
                        "Versions between checkpoints.",
                        tables.each(TableStatus::checkpointInterval)),
                gauge(
                        "table_sequenced_here",
                        "1 if this coordinator sequences the table.",
                        tables.each(table -> table.leading() ? 1 : 0)),
                counter("takeovers", "Times that this coordinator took over.", tables.each(TableStatus::takeovers)),
                counter(
                        "findings_used",
                        "Forwarded commits whose look-ups their receiver had done.",
                        tables.each(TableStatus::findingsUsed)),
                counter(
                        "findings_lost",
                        "Forwarded commits whose look-ups could not be finished, sent or read here.",
                        tables.each(TableStatus::findingsLost)),
                counter(
                        "maintenance_failures",
                        "Failed checkpoints, compactions and cleanups.",
                        tables.each(TableStatus::maintenanceFailures)));
    }

    private List<MetricSnapshot> sizes() {
        var tables = new Rows<>("table", ledger.sizes().entrySet(), Map.Entry::getKey);
        return List.of(
                gauge("table_bytes", "The size of the live files.", tables.each(table -> table.getValue()
                        .bytes())),
                gauge(
                        "table_small_files",
                        "Live files under half of the target size.",
                        tables.each(table -> table.getValue().smallFiles())),
                gauge(
                        "table_backlog_files",
                        "Small files that automatic upkeep is due to pack.",
                        tables.each(table -> table.getValue().backlogFiles())));
    }

    private List<MetricSnapshot> workers() {
        return List.of(
                gauge(
                        "workers",
                        "Workers that have been heard of here within ten seconds.",
                        only(statements.workers())),
                gauge(
                        "statements_queued",
                        "Writers' changes of rows that wait for a worker.",
                        only(statements.queued())));
    }

    private List<MetricSnapshot> vacuum() {
        var tables = new Rows<>("table", ledger.vacuumLags().entrySet(), Map.Entry::getKey);
        return List.of(
                gauge(
                        "table_automatic_upkeep",
                        "1 if it is packed and vacuumed without a command.",
                        tables.each(table -> table.getValue().isAutomatic() ? 1 : 0)),
                gauge(
                        "table_vacuum_lag_seconds",
                        "For how long it has had removed files that a vacuum would delete.",
                        tables.each(table -> table.getValue().dueMillis() / 1000)),
                gauge(
                        "table_vacuum_held_seconds",
                        "For how long a tag, pin or merge has kept removed files past the retention.",
                        tables.each(table -> table.getValue().heldMillis() / 1000)));
    }

    private record Rows<T>(String label, Collection<T> items, Function<T, String> name) {
        Map<Labels, Long> each(ToLongFunction<T> value) {
            Map<Labels, Long> points = new HashMap<>();
            items.forEach(item -> points.put(Labels.of(label, name.apply(item)), value.applyAsLong(item)));
            return points;
        }
    }

    private static Map<Labels, Long> only(long value) {
        return Map.of(Labels.EMPTY, value);
    }

    private static MetricSnapshot gauge(String name, String help, Map<Labels, Long> points) {
        return gauge(name, help, points, 1);
    }

    private static MetricSnapshot gauge(String name, String help, Map<Labels, Long> points, double factor) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        points.forEach((labels, value) -> gauge.dataPoint(new GaugeDataPointSnapshot(factor * value, labels, null)));
        return gauge.build();
    }

    private static MetricSnapshot counter(String name, String help, Map<Labels, Long> points) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + name).help(help);
        points.forEach(
                (labels, value) -> counter.dataPoint(new CounterDataPointSnapshot((double) value, labels, null, 0)));
        return counter.build();
    }
}
