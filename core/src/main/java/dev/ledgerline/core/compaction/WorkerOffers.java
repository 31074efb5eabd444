package dev.ledgerline.core.compaction;

import dev.ledgerline.api.Lease;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.snapshot.LiveRun;
import dev.ledgerline.core.snapshot.Rewrite;
import dev.ledgerline.core.snapshot.Snapshot;
import dev.ledgerline.core.snapshot.Storage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** Gets large merges done: by a worker if one takes the offer and keeps its lease, and otherwise here. Thread-safe. */
public final class WorkerOffers {
    /** Idle workers ask at least once a second. */
    private static final Duration WORKERS_ASK_WITHIN = Duration.ofSeconds(3);

    private static final Duration POLL = Duration.ofMillis(100);

    private final Storage storage;
    private final Platform platform;
    private final Lock mergingHere;
    private final Queue<RunId> untaken = new ConcurrentLinkedQueue<>();
    /** Until when each offer is left to the workers. */
    private final Map<RunId, Long> deadlineNanos = new ConcurrentHashMap<>();

    private volatile long workersUntilNanos;

    WorkerOffers(Storage storage) {
        this.storage = storage;
        this.platform = storage.platform();
        this.mergingHere = platform.newLock();
        this.workersUntilNanos = platform.nanoTime();
    }

    /** A compaction for the worker that asks, or null. */
    public @Nullable RunId take() {
        workersUntilNanos = platform.nanoTime() + WORKERS_ASK_WITHIN.toNanos();
        RunId id = untaken.poll();
        return id != null && renew(id) ? id : null;
    }

    /** Returns whether the compaction is still wanted from a worker. */
    public boolean renew(RunId id) {
        return deadlineNanos.replace(id, platform.nanoTime() + Lease.DURATION.toNanos()) != null;
    }

    boolean hasWorkers() {
        return workersUntilNanos - platform.nanoTime() > 0;
    }

    Rewrite merge(List<LiveRun> inputs, long bornSlot, Cores.Priority priority) {
        RunId id = storage.newId(bornSlot);
        CompactionTask task = new CompactionTask(storage, id);
        try {
            if (hasWorkers()) {
                task.publish(inputs);
                deadlineNanos.put(id, platform.nanoTime() + WORKERS_ASK_WITHIN.toNanos());
                untaken.add(id);
            }
            // An offer stays open while this process is busy with another, so workers and coordinator share a backlog.
            while (isLeftToWorkers(id) || !mergingHere.tryLock()) {
                RunRef output = deadlineNanos.containsKey(id) ? task.output() : null;
                if (output != null && output.rows() == new Snapshot(inputs).liveFiles()) {
                    return Rewrite.merged(storage, inputs, output);
                }
                platform.sleep(POLL);
            }
        } finally {
            untaken.remove(id);
            deadlineNanos.remove(id);
        }
        try {
            return Rewrite.merging(storage, inputs, bornSlot, priority);
        } finally {
            mergingHere.unlock();
        }
    }

    private boolean isLeftToWorkers(RunId id) {
        Long deadline = deadlineNanos.get(id);
        return deadline != null && deadline - platform.nanoTime() > 0;
    }
}
