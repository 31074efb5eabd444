package dev.ledgerline.core.upkeep.job;

import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The background jobs that a table's sequencer offers to workers. Thread-safe. */
public final class JobBoard {
    /** A job over no more rows than this is done sooner than a worker would take it. */
    public static final long FEWEST_ROWS = 300_000;

    /** Idle workers ask at least once a second. */
    private static final Duration WORKERS_ASK_WITHIN = Duration.ofSeconds(3);

    private static final Duration POLL = Duration.ofMillis(100);

    private final Storage storage;
    private final Platform platform;
    private final long startNanos;
    private final Queue<Offer<?>> offers = new ConcurrentLinkedQueue<>();
    private volatile long workersUntilMillis;

    public JobBoard(Storage storage) {
        this.storage = storage;
        this.platform = storage.platform();
        this.startNanos = platform.nanoTime();
    }

    /** The oldest job that nobody holds, for the worker that asks. */
    public Optional<Grant> take() {
        long nowMillis = steadyMillis();
        workersUntilMillis = nowMillis + WORKERS_ASK_WITHIN.toMillis();
        for (Offer<?> offer : offers) {
            if (offer.lease.take(nowMillis).isPresent()) {
                return Optional.of(new Grant(offer.kind.name(), offer.id, 0));
            }
        }
        return Optional.empty();
    }

    /** Returns whether the job is still wanted from a worker. */
    public boolean renew(RunId job) {
        Optional<Offer<?>> open =
                offers.stream().filter(offer -> offer.id.equals(job)).findAny();
        open.ifPresent(offer -> offer.lease.renew(0, steadyMillis()));
        return open.isPresent();
    }

    public boolean hasOffers() {
        return !offers.isEmpty();
    }

    /** Whether one has asked for work lately. */
    public boolean hasWorkers() {
        return workersUntilMillis > steadyMillis();
    }

    /** Stores the job, and offers it until the caller closes the offer. What it writes is to carry {@code bornSlot}. */
    public <I, R> Offer<R> offer(JobKind<I, R> kind, I input, long bornSlot) {
        RunId id = storage.newId(bornSlot);
        kind.publish(storage.store(), id, input);
        Offer<R> offer = new Offer<>(kind, id);
        offers.add(offer);
        return offer;
    }

    /**
     * Gets a job done: by a worker if one takes it and keeps its lease, and otherwise by {@code here}, with a permit of
     * {@code budget}. The offer stays open while there is none, so workers and coordinator share a backlog.
     */
    public <I, R> R run(JobKind<I, R> kind, I input, long bornSlot, Semaphore budget, Supplier<R> here) {
        try (Offer<R> offer = hasWorkers() ? offer(kind, input, bornSlot) : null) {
            do {
                R result = offer == null ? null : offer.await();
                if (result != null) {
                    return result;
                }
            } while (!platform.acquire(budget, POLL));
        }
        try {
            return here.get();
        } finally {
            budget.release();
        }
    }

    private long steadyMillis() {
        return 1 + (platform.nanoTime() - startNanos) / 1_000_000;
    }

    /** One job on the board. */
    public final class Offer<R> implements AutoCloseable {
        private final JobKind<?, R> kind;
        private final RunId id;
        private final Leases lease = new Leases(1, steadyMillis());

        private Offer(JobKind<?, R> kind, RunId id) {
            this.kind = kind;
            this.id = id;
        }

        /** Asks the store. Null until a worker has finished. */
        public @Nullable R result() {
            return kind.result(storage.store(), id);
        }

        /** Whether a worker holds its lease. */
        public boolean isTaken() {
            return lease.isHeld(0, steadyMillis());
        }

        /** False once no worker has taken the job in time, or its lease has lapsed. */
        public boolean isWithWorkers() {
            long nowMillis = steadyMillis();
            return lease.isHeld(0, nowMillis) || lease.idleMillis(nowMillis) < WORKERS_ASK_WITHIN.toMillis();
        }

        /** The result, or null once the job is no longer with the workers. */
        public @Nullable R await() {
            R result = result();
            while (result == null && isWithWorkers()) {
                platform.sleep(POLL);
                result = result();
            }
            return result;
        }

        @Override
        public void close() {
            offers.remove(this);
        }
    }
}
