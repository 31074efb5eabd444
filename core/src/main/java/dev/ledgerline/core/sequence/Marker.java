package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Watches the marker of a table's current term. While that exists, nobody has acknowledged or served a slot that the
 * term's sequencer does not know of. Thread-safe.
 *
 * <p>A proof needs the marker and some other checks. The reads of each check overlap, and each serves every proof that
 * began before it did. So one slow read holds up nobody, and their number does not grow with the load.
 */
final class Marker {
    private static final int MAX_READS_IN_FLIGHT = 8;

    /** A new read begins after this share of the usual time of one. */
    private static final int READS_PER_ROUND_TRIP = 3;

    private static final long LEAST_SPACING_NANOS = 2_000_000;

    /** The same while every proof has a read under way. On a near store, more would only add to its load. */
    private static final long LEAST_HEDGE_NANOS = 8_000_000;

    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final Log log;
    private final Platform platform;
    private final List<Check> checks = new ArrayList<>();
    private volatile Entry.@Nullable Fence gone;

    /** Guarded by this. */
    private final List<Proof> waiting = new ArrayList<>();

    /** One request's wait to see every check hold. For one thread. */
    final class Proof {
        private final Entry.Fence term;

        /** For each check that has yet to hold, how many of its reads began too early. Guarded by the marker. */
        private final Map<Check, Long> readsBefore = new HashMap<>();

        private final Semaphore settled = new Semaphore(0);
        private volatile boolean holds;

        private Proof(Entry.Fence term) {
            this.term = term;
        }

        /** Whether each held at some moment after this proof began. False if the store does not tell. Call it once. */
        boolean await() {
            long deadline = platform.nanoTime() + PATIENCE.toNanos();
            while (!settled.tryAcquire() && !platform.acquire(settled, readWhatIsDue())) {
                if (platform.nanoTime() - deadline > 0 || Thread.currentThread().isInterrupted()) {
                    cancel();
                    break;
                }
            }
            return holds;
        }

        void cancel() {
            synchronized (Marker.this) {
                waiting.remove(this);
            }
        }

        /** Returns how long it is until the next read is due. */
        private Duration readWhatIsDue() {
            long leftNanos = PATIENCE.toNanos();
            for (Check check : checks) {
                leftNanos = Math.min(leftNanos, check.readIfDue(this));
            }
            return Duration.ofNanos(leftNanos);
        }

        /** Returns whether that settles this proof. */
        private boolean note(Check check, Entry.Fence asked, long number, boolean held) {
            if (!term.equals(asked) || readsBefore.getOrDefault(check, number) >= number) {
                return false;
            }
            readsBefore.remove(check);
            if (held && !readsBefore.isEmpty()) {
                return false;
            }
            readsBefore.clear();
            holds = held;
            settled.release();
            return true;
        }
    }

    /** One question to the store. Its counts are guarded by the marker. */
    private final class Check {
        private final Predicate<Entry.Fence> question;
        private long reads;
        private int inFlight;
        private long startedNanos;
        private long usualNanos;

        Check(Predicate<Entry.Fence> question) {
            this.question = question;
        }

        /** Returns the nanoseconds until the next is due. */
        long readIfDue(Proof proof) {
            long number;
            long spacingNanos;
            synchronized (Marker.this) {
                Long before = proof.readsBefore.get(this);
                if (before == null) {
                    return Long.MAX_VALUE;
                }
                spacingNanos = Math.max(
                        reads > before ? LEAST_HEDGE_NANOS : LEAST_SPACING_NANOS, usualNanos / READS_PER_ROUND_TRIP);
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
            platform.start(() -> read(proof.term, number));
            return spacingNanos;
        }

        private void read(Entry.Fence term, long number) {
            long startNanos = platform.nanoTime();
            boolean held = false;
            try {
                held = IoClass.LOG.call(() -> question.test(term));
            } catch (LedgerlineException e) {
                // Those who waited probe the log instead, and report the store's trouble if it lasts.
            } finally {
                settle(term, number, held, platform.nanoTime() - startNanos);
            }
        }

        private void settle(Entry.Fence term, long number, boolean held, long tookNanos) {
            synchronized (Marker.this) {
                inFlight--;
                // A stall must not space the reads that are there to get around it.
                usualNanos = usualNanos == 0
                        ? tookNanos
                        : usualNanos + (Math.min(tookNanos, 2 * usualNanos) - usualNanos) / 16;
                waiting.removeIf(proof -> proof.note(this, term, number, held));
            }
        }
    }

    /** @param otherChecks what else a proof must show, each by one request */
    Marker(Log log, Platform platform, List<BooleanSupplier> otherChecks) {
        this.log = log;
        this.platform = platform;
        checks.add(new Check(this::exists));
        otherChecks.forEach(other -> checks.add(new Check(term -> other.getAsBoolean())));
    }

    /** Whether reads may take the word of the term's sequencer without a probe, for all that this process knows. */
    boolean isInForce(Entry.@Nullable Fence term) {
        return term != null && term.marked() && !isGone(term);
    }

    /** Reads nothing. */
    boolean isGone(Entry.Fence term) {
        return term.equals(gone);
    }

    /** Asks the store, unless the marker is known to be gone. */
    boolean exists(Entry.Fence term) {
        if (!isGone(term) && log.markers().exists(term.term())) {
            return true;
        }
        gone = term;
        return false;
    }

    Proof beginProof(Entry.Fence term) {
        Proof proof = new Proof(term);
        synchronized (this) {
            checks.forEach(check -> proof.readsBefore.put(check, check.reads));
            waiting.add(proof);
        }
        checks.forEach(check -> check.readIfDue(proof));
        return proof;
    }

    /** Deletes the term's marker, so that no later read takes its sequencer's word. */
    void revoke(Entry.@Nullable Fence term) {
        if (term != null) {
            log.markers().delete(term.term());
            gone = term;
        }
    }
}
