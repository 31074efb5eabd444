package dev.ledgerline.core.upkeep.compaction;

import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Runs one job of each kind at a time, so that a slow kind holds up no other. */
final class JobsByKind {
    /** A busy table always has more, and the caller has other tables and a lock to give up. */
    private static final Duration BEGIN_JOBS_FOR = Duration.ofSeconds(10);

    private static final Duration POLL = Duration.ofMillis(10);

    /** Choosing a job passes over all runs, and little changes unless one has ended. */
    private static final int POLLS_PER_CHOICE = 10;

    interface Source<K> {
        /**
         * A job that is due, with its kind, which is not among {@code running}.
         *
         * @param isLate whether the round only waits for a slow job to end, so that this one must be short
         */
        Map.@Nullable Entry<K, Runnable> next(Set<K> running, boolean isLate);
    }

    private JobsByKind() {}

    /**
     * Returns once no job is running, and tells whether there was any. After a failure no more begin, and it is thrown
     * at the end.
     */
    static <K> boolean run(Storage storage, Source<K> source) {
        Platform platform = storage.platform();
        long startNanos = platform.nanoTime();
        Map<K, Future<Boolean>> running = new LinkedHashMap<>();
        Set<K> begunInTime = new HashSet<>();
        RuntimeException failure = null;
        boolean worked = false;
        do {
            try {
                boolean isLate = platform.nanoTime() - startNanos >= BEGIN_JOBS_FOR.toNanos();
                Map.Entry<K, Runnable> job = failure == null && !(isLate && begunInTime.isEmpty())
                        ? source.next(running.keySet(), isLate)
                        : null;
                if (job != null) {
                    worked = true;
                    running.put(job.getKey(), storage.resources().cores().submitBlocking(() -> {
                        job.getValue().run();
                        return true;
                    }));
                    if (!isLate) {
                        begunInTime.add(job.getKey());
                    }
                } else if (!running.isEmpty()) {
                    pause(platform, running.values());
                }
                removeEnded(running);
                begunInTime.retainAll(running.keySet());
            } catch (RuntimeException e) {
                if (Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                failure = failure == null ? e : failure;
            }
        } while (!running.isEmpty());
        if (failure != null) {
            throw failure;
        }
        return worked;
    }

    private static void pause(Platform platform, Collection<Future<Boolean>> running) {
        for (int poll = 0; poll < POLLS_PER_CHOICE && running.stream().noneMatch(Future::isDone); poll++) {
            platform.sleep(POLL);
        }
    }

    private static <K> void removeEnded(Map<K, Future<Boolean>> running) {
        for (Iterator<Future<Boolean>> jobs = running.values().iterator(); jobs.hasNext(); ) {
            Future<Boolean> job = jobs.next();
            if (job.isDone()) {
                jobs.remove();
                Cores.await(job);
            }
        }
    }
}
