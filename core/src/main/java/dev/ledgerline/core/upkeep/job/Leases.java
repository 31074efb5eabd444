package dev.ledgerline.core.upkeep.job;

import dev.ledgerline.api.Lease;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Hands one job's tasks to workers. Leases only save effort: they live in the sequencer's memory, and if they are lost or
 * wrong, two workers do one task and the first result counts. Times count from 1. Thread-safe.
 */
public final class Leases {
    private static final Duration STRAGGLER = Duration.ofSeconds(30);

    private final long[] grantedMillis;
    private final long[] expiresMillis;
    private List<Integer> missing;
    private long activeMillis;
    private long listedMillis = Integer.MIN_VALUE;

    public Leases(int tasks, long nowMillis) {
        this.grantedMillis = new long[tasks];
        this.expiresMillis = new long[tasks];
        this.missing = IntStream.range(0, tasks).boxed().toList();
        this.activeMillis = nowMillis;
    }

    /** Whether the caller should list the results now. At most two callers a second are told so. */
    public synchronized boolean shouldList(long nowMillis) {
        boolean due = !missing.isEmpty() && nowMillis - listedMillis >= 500;
        listedMillis = due ? nowMillis : listedMillis;
        return due;
    }

    public synchronized void stillMissing(List<Integer> tasks, long nowMillis) {
        if (tasks.size() < missing.size()) {
            missing = tasks;
            activeMillis = nowMillis;
        }
    }

    /** A task that nobody holds. */
    public synchronized Optional<Integer> take(long nowMillis) {
        return grant(
                missing.stream()
                        .filter(free -> !isHeld(free, nowMillis))
                        .min(Comparator.comparingLong(free -> grantedMillis[free])),
                nowMillis);
    }

    /** A task that has taken long, for a second worker. */
    public synchronized Optional<Integer> takeStraggler(long nowMillis) {
        return grant(
                missing.stream()
                        .filter(slow -> nowMillis - grantedMillis[slow] > STRAGGLER.toMillis())
                        .findFirst(),
                nowMillis);
    }

    private Optional<Integer> grant(Optional<Integer> task, long nowMillis) {
        task.ifPresent(granted -> {
            grantedMillis[granted] = nowMillis;
            expiresMillis[granted] = nowMillis + Lease.DURATION.toMillis();
        });
        return task;
    }

    public synchronized void renew(int task, long nowMillis) {
        grantedMillis[task] = grantedMillis[task] == 0 ? nowMillis : grantedMillis[task];
        expiresMillis[task] = nowMillis + Lease.DURATION.toMillis();
        activeMillis = nowMillis;
    }

    synchronized boolean isHeld(int task, long nowMillis) {
        return expiresMillis[task] > nowMillis;
    }

    public synchronized int missing() {
        return missing.size();
    }

    public synchronized long idleMillis(long nowMillis) {
        return nowMillis - activeMillis;
    }
}
