package dev.ledgerline.core.write.merge;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.plan.Planner;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.merge.Duplicates;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.Turns;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
