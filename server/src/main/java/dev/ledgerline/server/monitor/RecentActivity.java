package dev.ledgerline.server.monitor;

import dev.ledgerline.core.upkeep.job.StatementBoard.Worker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What one coordinator, or several, have answered of late. Each request is answered by one, so their figures add up.
 *
 * @param coordinators how many it covers
 * @param tables those that have had requests in the last few minutes
 */
record RecentActivity(
        int coordinators,
        double commitsPerSecond,
        double plansPerSecond,
        Map<String, TableRates.Rates> tables,
        List<Worker> workers) {
    static final RecentActivity NONE = new RecentActivity(0, 0, 0, Map.of(), List.of());

    /** A worker listens at every coordinator. */
    RecentActivity plus(RecentActivity other) {
        Map<String, TableRates.Rates> allTables = new HashMap<>(tables);
        other.tables.forEach((name, rates) -> allTables.merge(name, rates, TableRates.Rates::plus));
        Map<String, Worker> allWorkers = new TreeMap<>();
        Stream.concat(workers.stream(), other.workers.stream())
                .forEach(worker -> allWorkers.merge(
                        worker.id(),
                        worker,
                        (one, same) -> new Worker(one.id(), one.address(), one.statements() + same.statements())));
        return new RecentActivity(
                coordinators + other.coordinators,
                commitsPerSecond + other.commitsPerSecond,
                plansPerSecond + other.plansPerSecond,
                allTables,
                List.copyOf(allWorkers.values()));
    }
}
