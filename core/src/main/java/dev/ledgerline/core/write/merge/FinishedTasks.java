package dev.ledgerline.core.write.merge;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sequence.TableLog;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Which tasks of a table's open merges have a result. The background jobs that ask share their listings. Thread-safe. */
public final class FinishedTasks {
    private record Listing(Set<Integer> tasks, long beganNanos) {}

    private final TableLog table;
    private final Map<RunId, Listing> listings = new ConcurrentHashMap<>();

    public FinishedTasks(TableLog table) {
        this.table = table;
    }

    /** As of less than {@code age} ago. */
    public Set<Integer> of(Entry.MergeOpened merge, Duration age) {
        long nowNanos = table.storage().platform().nanoTime();
        Listing last = listings.get(merge.id());
        if (last == null || nowNanos - last.beganNanos >= age.toNanos()) {
            TableState state = table.head().peek();
            listings.keySet().removeIf(id -> state.merge(id).isEmpty());
            last = new Listing(
                    Set.copyOf(new MergeObjects(table.storage(), merge.id()).finishedTasks(merge.tasks())), nowNanos);
            listings.put(merge.id(), last);
        }
        return last.tasks;
    }
}
