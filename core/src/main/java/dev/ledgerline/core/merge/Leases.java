package dev.ledgerline.core.merge;

import dev.ledgerline.api.Lease;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Hands one merge's tasks to workers. Leases only save effort: they live in the sequencer's memory, and if they are
 * lost or wrong, two workers do one task and the first result counts. Thread-safe.
 */
final class Leases {
    /** With nothing else to hand out, a task that has taken this long goes to a second worker too. */
    private static final Duration STRAGGLER = Duration.ofSeconds(30);

    private final long[] grantedMillis;
    private final long[] expiresMillis;
    private List<Integer> missing;
    private long activeMillis;
    private long listedMillis = Integer.MIN_VALUE;

    Leases(int tasks, long nowMillis) {
        this.grantedMillis = new long[tasks];
        this.expiresMillis = new long[tasks];
        this.missing = IntStream.range(0, tasks).boxed().toList();
        this.activeMillis = nowMillis;
    }

    /** Whether the caller should list the results now. At most two callers a second are told so. */
    synchronized boolean shouldList(long nowMillis) {
        boolean due = !missing.isEmpty() && nowMillis - listedMillis >= 500;
        listedMillis = due ? nowMillis : listedMillis;
        return due;
    }

    synchronized void stillMissing(List<Integer> tasks, long nowMillis) {
        if (tasks.size() < missing.size()) {
            missing = tasks;
            activeMillis = nowMillis;
        }
    }

    /** The tasks that were listed as having a result. */
    synchronized IntStream finished() {
        Set<Integer> lacking = Set.copyOf(missing);
        return IntStream.range(0, grantedMillis.length).filter(task -> !lacking.contains(task));
    }

    synchronized Optional<Integer> take(long nowMillis) {
        Optional<Integer> task = missing.stream()
                .filter(free -> expiresMillis[free] <= nowMillis)
                .min(Comparator.comparingLong(free -> grantedMillis[free]))
                .or(() -> missing.stream()
                        .filter(slow -> nowMillis - grantedMillis[slow] > STRAGGLER.toMillis())
                        .findFirst());
        task.ifPresent(granted -> {
            grantedMillis[granted] = nowMillis;
            expiresMillis[granted] = nowMillis + Lease.DURATION.toMillis();
        });
        return task;
    }

    synchronized void renew(int task, long nowMillis) {
        grantedMillis[task] = grantedMillis[task] == 0 ? nowMillis : grantedMillis[task];
        expiresMillis[task] = nowMillis + Lease.DURATION.toMillis();
        activeMillis = nowMillis;
    }

    synchronized int missing() {
        return missing.size();
    }

    synchronized long idleMillis(long nowMillis) {
        return nowMillis - activeMillis;
    }
}
