package dev.ledgerline.spark.stream;

import dev.ledgerline.api.At;
import dev.ledgerline.api.PlanRequest;
import dev.ledgerline.api.Split;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Goes through the files of one version in the order of their paths, and holds one split of them at a time. Not thread-safe. */
final class FirstSnapshot {
    private static final int FILES_PER_SPLIT = 10_000;
    private static final Comparator<String> AS_IN_THE_LOG =
            Comparator.comparing(path -> path.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

    private final TableClient table;
    private final long version;
    /** Where each split begins. */
    private final NavigableSet<String> starts = new TreeSet<>(AS_IN_THE_LOG);

    private final NavigableMap<String, DataFile> held = new TreeMap<>(AS_IN_THE_LOG);
    private @Nullable Split heldSplit;

    FirstSnapshot(TableClient table, long version) {
        this.table = table;
        this.version = version;
        table.splits(PlanRequest.ALL.at(At.version(version)), FILES_PER_SPLIT).splits().stream()
                .map(Split::from)
                .filter(Objects::nonNull)
                .forEach(starts::add);
    }

    /** Fills a batch that ends inside the snapshot, until it is full or has come to {@code stopPath}. Null is the snapshot's end. */
    void fill(StreamBatch batch, @Nullable String stopPath) {
        String next = batch.end().nextPath();
        while (next != null) {
            Split split = hold(next);
            for (DataFile file : held.tailMap(next, true).values()) {
                if (batch.room() == 0 || file.path().equals(stopPath)) {
                    batch.reach(batch.end().withNextPath(file.path()));
                    return;
                }
                batch.add(file);
            }
            next = split.to();
        }
        batch.reach(batch.end().withNextPath(null));
    }

    private Split hold(String path) {
        Split split = new Split(starts.floor(path), starts.higher(path));
        if (!split.equals(heldSplit)) {
            try (Plan plan = table.plan(PlanRequest.ALL, version, split)) {
                List<DataFile> files = plan.toList();
                held.clear();
                files.forEach(file -> held.put(file.path(), file));
                heldSplit = split;
            }
        }
        return split;
    }
}
