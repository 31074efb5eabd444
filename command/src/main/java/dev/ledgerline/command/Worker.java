package dev.ledgerline.command;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.core.disk.Resources;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leases tasks and carries them out. It outlasts any failure of a task or of the coordinators. Thread-safe. */
public final class Worker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
    private static final long SHORTEST_PAUSE_MILLIS = 50;
    private static final long LONGEST_PAUSE_MILLIS = 1000;
    private static final long RENEW_MILLIS = Lease.DURATION.toMillis() / 3;

    private final LedgerlineClient client;
    private final Resources resources;
    private final List<TaskHandler> handlers;
    private final ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor();
    private final AtomicInteger tasksInHand = new AtomicInteger();
    private final CountDownLatch stopped = new CountDownLatch(1);

    /** The caller keeps {@code client} and {@code resources}, and closes them after the worker. */
    public Worker(LedgerlineClient client, Resources resources, List<TaskHandler> handlers) {
        this.client = client;
        this.resources = resources;
        this.handlers = List.copyOf(handlers);
    }

    /**
     * Takes one task after another until the worker is closed. Call it from several threads to work on several at once.
     *
     * @throws LedgerlineException if the token is refused, which waiting would not cure
     */
    public void work() throws InterruptedException {
        long pauseMillis = 0;
        while (!stopped.await(jittered(pauseMillis), TimeUnit.MILLISECONDS)) {
            boolean didTask = lease().map(this::carryOut).orElse(false);
            pauseMillis =
                    didTask ? 0 : Math.min(LONGEST_PAUSE_MILLIS, Math.max(SHORTEST_PAUSE_MILLIS, pauseMillis * 2));
        }
    }

    private static long jittered(long millis) {
        return ThreadLocalRandom.current().nextLong(millis / 2, millis + 1);
    }

    private Optional<Lease> lease() {
        try {
            return client.lease();
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.UNAUTHORIZED || e.code() == ErrorCode.FORBIDDEN) {
                throw e;
            }
            LOG.warn("Cannot ask for a task, and will keep trying: {}", e.detail());
            return Optional.empty();
        }
    }

    private boolean carryOut(Lease lease) {
        String task = "task " + lease.task() + " of " + lease.kind() + " " + lease.id() + " on " + lease.table();
        Optional<TaskHandler> handler =
                handlers.stream().filter(candidate -> candidate.accepts(lease)).findFirst();
        if (handler.isEmpty()) {
            LOG.warn("Leaving {} to others, since this worker does not know its sort of work", task);
            return false;
        }
        Future<?> renewal =
                renewals.scheduleWithFixedDelay(() -> renew(lease), RENEW_MILLIS, RENEW_MILLIS, TimeUnit.MILLISECONDS);
        tasksInHand.incrementAndGet();
        try {
            long started = System.nanoTime();
            handler.get().run(lease, client, resources);
            LOG.info("Finished {} in {} ms", task, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - started));
            return true;
        } catch (LedgerlineException e) {
            LOG.warn("Gave up {}: {}", task, e.detail());
            return false;
        } catch (RuntimeException e) {
            LOG.error("Failed at {}", task, e);
            return false;
        } finally {
            renewal.cancel(true);
            if (tasksInHand.decrementAndGet() == 0) {
                // No erasure reaches a worker's disk, and the next task reads other runs.
                resources.disk().evictUnless(owner -> false);
            }
        }
    }

    private void renew(Lease lease) {
        try {
            client.renew(lease);
        } catch (LedgerlineException e) {
            // The task goes on, since the first result counts whoever holds the lease.
            LOG.debug("Could not renew {}", lease, e);
        }
    }

    /** Takes no more tasks. Those in hand go on, but their leases are no longer renewed. */
    @Override
    public void close() {
        stopped.countDown();
        renewals.shutdownNow();
    }
}
