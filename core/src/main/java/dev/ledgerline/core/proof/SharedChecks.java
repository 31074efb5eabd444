package dev.ledgerline.core.proof;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Small questions to the store which many requests ask. The reads of a question overlap, and each serves
 * every proof that wanted it before it began. So one slow read holds up nobody, and their number does not grow with the
 * load. Thread-safe.
 *
 * @param <S> what they are about, such as a term. A read serves only proofs with an equal subject
 */
public final class SharedChecks<S> {
    private static final int MAX_READS_IN_FLIGHT = 10;

    private static final long LEAST_SPACING_NANOS = 2_000_000;

    /** The same while every proof has a read under way. On a near store, more would only add to its load. */
    private static final long LEAST_HEDGE_NANOS = 8_000_000;

    /** After such a pause a read is repeated only if it is late. Hundreds of quiet tables share no reads, and would swamp the store. */
    private static final long SELDOM_NANOS = 500_000_000;

    private static final long LEAST_SELDOM_HEDGE_NANOS = 75_000_000;
    private static final long LEAST_THRIFTY_SPACING_NANOS = 30_000_000;

    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** How eagerly a proof begins reads: the share of the usual time of one that lies between them, until it has one under way, and from then on. */
    public enum Haste {
        /** Only a sequencer has these, one for each slot, and every commit waits for all of it. */
        AFTER_WRITE(1 / 16.0, 1 / 3.0),
        READ(1 / 3.0, 1 / 3.0),
        /** It has the time of a write and of the proof behind that. */
        BESIDE_WRITE(1 / 16.0, 1.25);

        private final double firstReads;
        private final double hedges;

        Haste(double firstReads, double hedges) {
            this.firstReads = firstReads;
            this.hedges = hedges;
        }

        private long spacingNanos(long usualNanos, boolean hasRead) {
            return hasRead
                    ? Math.max(LEAST_HEDGE_NANOS, (long) (usualNanos * hedges))
                    : Math.max(LEAST_SPACING_NANOS, (long) (usualNanos * firstReads));
        }
    }

    private final Platform platform;
    private final BooleanSupplier isThrifty;

    /** @param isThrifty whether reads that overlap would now cost more than they gain. It must not block */
    public SharedChecks(Platform platform, BooleanSupplier isThrifty) {
        this.platform = platform;
        this.isThrifty = isThrifty;
    }

    /** A check whose {@code question} makes one request. */
    public Check newCheck(Predicate<S> question) {
        return new Check(question);
    }

    public Proof newProof(S subject, Haste haste) {
        return new Proof(subject, haste);
    }

    /** One request's wait to see some checks hold. For one thread. */
    public final class Proof {
        private final S subject;
        private final Haste haste;
        private final List<Check> checks = new ArrayList<>();
        private final Semaphore settled = new Semaphore(0);

        // Guarded by the enclosing instance.
        private int unanswered;
        private boolean hasFailed;

        private Proof(S subject, Haste haste) {
            this.haste = haste;
            this.subject = subject;
        }

        /** Only a read that begins from now on will do. */
        public Proof require(Check check) {
            checks.add(check);
            synchronized (SharedChecks.this) {
                check.readsBefore.put(this, check.reads);
                unanswered++;
            }
            check.readIfDue(this);
            return this;
        }

        /** Whether each check held at some moment after it was required. False if the store does not tell. */
        public boolean await() {
            long deadline = platform.nanoTime() + PATIENCE.toNanos();
            while (isOpen()
                    && platform.nanoTime() - deadline <= 0
                    && !Thread.currentThread().isInterrupted()) {
                Duration untilDue = readWhatIsDue();
                if (isOpen()) {
                    platform.acquire(settled, untilDue);
                }
            }
            synchronized (SharedChecks.this) {
                cancel();
                return unanswered == 0 && !hasFailed;
            }
        }

        void cancel() {
            synchronized (SharedChecks.this) {
                checks.forEach(check -> check.readsBefore.remove(this));
            }
        }

        private boolean isOpen() {
            synchronized (SharedChecks.this) {
                return unanswered > 0 && !hasFailed;
            }
        }

        private Duration readWhatIsDue() {
            long leftNanos = PATIENCE.toNanos();
            for (Check check : checks) {
                leftNanos = Math.min(leftNanos, check.readIfDue(this));
            }
            return Duration.ofNanos(leftNanos);
        }

        private void note(boolean held) {
            unanswered--;
            hasFailed |= !held;
            if (!isOpen()) {
                settled.release();
            }
        }
    }

    /** One question. Its fields are guarded by the enclosing instance. */
    public final class Check {
        private final Predicate<S> question;

        /** For each proof that waits, how many reads began too early. */
        private final Map<Proof, Long> readsBefore = new LinkedHashMap<>();

        private long reads;
        private int inFlight;
        private long startedNanos;
        private long usualNanos;
        private boolean isSeldom;

        private Check(Predicate<S> question) {
            this.question = question;
        }

        /** Returns the nanoseconds until the next is due. */
        private long readIfDue(Proof proof) {
            long number;
            long spacingNanos;
            synchronized (SharedChecks.this) {
                Long before = readsBefore.get(proof);
                if (before == null) {
                    return Long.MAX_VALUE;
                }
                if (inFlight == 0) {
                    isSeldom = reads == 0 || platform.nanoTime() - startedNanos > SELDOM_NANOS;
                }
                spacingNanos = spacingNanos(proof.haste, reads > before);
                long leftNanos = startedNanos + spacingNanos - platform.nanoTime();
                if (inFlight >= MAX_READS_IN_FLIGHT) {
                    return spacingNanos;
                } else if (inFlight > 0 && leftNanos > 0) {
                    return leftNanos;
                }
                number = ++reads;
                inFlight++;
                startedNanos = platform.nanoTime();
            }
            platform.start(() -> read(proof.subject, number));
            return spacingNanos;
        }

        private long spacingNanos(Haste haste, boolean hasRead) {
            if (hasRead && (isSeldom || isThrifty.getAsBoolean())) {
                return Math.max(LEAST_SELDOM_HEDGE_NANOS, 2 * usualNanos);
            }
            return isThrifty.getAsBoolean() && haste != Haste.AFTER_WRITE
                    ? Math.max(LEAST_THRIFTY_SPACING_NANOS, usualNanos)
                    : haste.spacingNanos(usualNanos, hasRead);
        }

        private void read(S subject, long number) {
            long startNanos = platform.nanoTime();
            boolean held = false;
            try {
                held = IoClass.LOG.call(() -> question.test(subject));
            } catch (LedgerlineException e) {
                // Those who waited ask for themselves, and report the store's trouble if it lasts.
            } finally {
                settle(subject, number, held, platform.nanoTime() - startNanos);
            }
        }

        private void settle(S subject, long number, boolean held, long tookNanos) {
            synchronized (SharedChecks.this) {
                inFlight--;
                // A stall must not space the reads that are there to get around it.
                usualNanos = usualNanos == 0
                        ? tookNanos
                        : usualNanos + (Math.min(tookNanos, 2 * usualNanos) - usualNanos) / 16;
                readsBefore.entrySet().removeIf(waiting -> {
                    boolean isServed = waiting.getValue() < number
                            && waiting.getKey().subject.equals(subject);
                    if (isServed) {
                        waiting.getKey().note(held);
                    }
                    return isServed;
                });
            }
        }
    }
}
