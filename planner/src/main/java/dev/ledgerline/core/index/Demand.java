package dev.ledgerline.core.index;

import dev.ledgerline.core.interval.FacetStreams;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What this process's plans want of one table's indexes, and what they may expect. Thread-safe. */
public final class Demand {
    /** In case the table is closed meanwhile. */
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

    private final Supplier<List<FacetStreams>> indexed;
    private final Set<FacetStreams> used = ConcurrentHashMap.newKeySet();
    private final Map<FacetStreams, Long> missedRows = new ConcurrentHashMap<>();
    private final Map<FacetStreams, CompletableFuture<Void>> building = new ConcurrentHashMap<>();

    Demand(Supplier<List<FacetStreams>> indexed) {
        this.indexed = indexed;
    }

    /** The columns that the table has declared or adopted. */
    public List<FacetStreams> indexed() {
        return indexed.get();
    }

    public void noteUsed(FacetStreams column) {
        if (!used.contains(column)) {
            used.add(column);
        }
    }

    /** A plan has read so many rows that an index would have spared it. */
    public void noteMissed(FacetStreams column, long rows) {
        missedRows.merge(column, rows, Long::sum);
    }

    /** One of the column's stored indexes is gone, which counts as much as any number of rows. */
    void noteLost(FacetStreams column) {
        if (indexed().contains(column)) {
            missedRows.put(column, Long.MAX_VALUE / 2);
        }
    }

    /** The columns whose indexes have been searched since the last call. */
    public Set<FacetStreams> takeUsed() {
        Set<FacetStreams> taken = Set.copyOf(used);
        used.removeAll(taken);
        return taken;
    }

    /** The columns of which plans have read this many rows in all. Their counts begin again. */
    public Set<FacetStreams> takeMissed(long leastRows) {
        Set<FacetStreams> taken = missedRows.entrySet().stream()
                .filter(missed -> missed.getValue() >= leastRows)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        missedRows.keySet().removeAll(taken);
        return taken;
    }

    /** Completes when the column's build has ended or stalled. Null unless one is under way. */
    public @Nullable CompletableFuture<Void> whenBuilt(FacetStreams column) {
        CompletableFuture<Void> built = building.get(column);
        return built == null || built.isDone() ? null : built;
    }

    /** Says whose builds are under way. For one thread at a time. */
    public void setBuilding(Set<FacetStreams> columns) {
        building.forEach((column, built) -> {
            if (!columns.contains(column)) {
                building.remove(column);
                built.complete(null);
            }
        });
        for (FacetStreams column : columns) {
            var unused = building.computeIfAbsent(column, same -> new CompletableFuture<Void>()
                    .completeOnTimeout(null, LONGEST_WAIT.toSeconds(), TimeUnit.SECONDS));
        }
    }
}
