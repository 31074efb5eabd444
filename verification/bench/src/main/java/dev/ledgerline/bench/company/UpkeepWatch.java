package dev.ledgerline.bench.company;

import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.rig.Cluster;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.store.Store;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Notes when each overdue table gets its cleanup. It looks at the store's files, since a request would open the table. Thread-safe. */
final class UpkeepWatch {
    private final Map<String, Path> waiting = new ConcurrentHashMap<>();
    private final Queue<Double> seconds = new ConcurrentLinkedQueue<>();

    UpkeepWatch(Workspace workspace, List<String> names) {
        Store root = Stores.open(workspace.store());
        Path folder = workspace.tableFolder();
        names.forEach(name -> waiting.put(
                name,
                folder.resolveSibling(Catalog.placementOf(root, name).logPath()).resolve("floor")));
    }

    /** Returns once every table has been cleaned, or the cluster has run for {@code patience}. */
    void follow(Cluster cluster, Duration patience) {
        while (!waiting.isEmpty() && cluster.secondsSinceStart() < patience.toSeconds()) {
            Threads.sleep(Duration.ofMillis(500));
            waiting.forEach((name, floor) -> {
                if (Files.exists(floor)) {
                    waiting.remove(name);
                    seconds.add(cluster.secondsSinceStart());
                }
            });
        }
    }

    void print(PrintWriter out) {
        Lines.print(
                out,
                "Upkeep: %,d of %,d overdue tables were cleaned, the last %,.0f s after the coordinators' start",
                seconds.size(),
                seconds.size() + waiting.size(),
                seconds.stream().mapToDouble(time -> time).max().orElse(0));
    }
}
