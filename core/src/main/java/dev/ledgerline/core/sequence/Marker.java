package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Watches the marker of a table's current term. While that exists, nobody has acknowledged or served a slot that the
 * term's sequencer does not know of. Thread-safe.
 *
 * <p>Its reads overlap, and each serves every proof that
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

    private volatile Entry.@Nullable Fence gone;

    // Guarded by this.
    private final List<Proof> waiting = new ArrayList<>();
    private long reads;
    private int inFlight;
    private long startedNanos;
    private long usualNanos;

    /** One request's wait to see the marker. For one thread. */
    final class Proof {
        private final Entry.Fence term;

        /** So many reads began too early. */
        private final long readsBefore;

        private final Semaphore settled = new Semaphore(0);
        private volatile boolean holds;

        private Proof(Entry.Fence term, long readsBefore) {
            this.term = term;
            this.readsBefore = readsBefore;
        }

        /** Whether it existed at some moment after this proof began. False if the store does not tell. Call it once. */
        boolean await() {
            long deadline = platform.nanoTime() + PATIENCE.toNanos();
            while (!settled.tryAcquire() && !platform.acquire(settled, readIfDue(this))) {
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

        /** Returns whether that settles this proof. */
        private boolean note(Entry.Fence asked, long number, boolean held) {
            if (!term.equals(asked) || readsBefore >= number) {
                return false;
            }
            holds = held;
            settled.release();
            return true;
        }
    }

    Marker(Log log, Platform platform) {
        this.log = log;
        this.platform = platform;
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

    void noteGone(Entry.Fence term) {
        gone = term;
    }

    Proof beginProof(Entry.Fence term) {
        Proof proof;
        synchronized (this) {
            proof = new Proof(term, reads);
            waiting.add(proof);
        }
        readIfDue(proof);
        return proof;
    }

    /** Returns how long it is until the next read is due. */
    private Duration readIfDue(Proof proof) {
        long number;
        long spacingNanos;
        synchronized (this) {
            spacingNanos = Math.max(
                    reads > proof.readsBefore ? LEAST_HEDGE_NANOS : LEAST_SPACING_NANOS,
                    usualNanos / READS_PER_ROUND_TRIP);
            long leftNanos = startedNanos + spacingNanos - platform.nanoTime();
            if (inFlight >= MAX_READS_IN_FLIGHT) {
                return Duration.ofNanos(spacingNanos);
            } else if (inFlight > 0 && leftNanos > 0) {
                return Duration.ofNanos(leftNanos);
            }
            number = ++reads;
            inFlight++;
            startedNanos = platform.nanoTime();
        }
        platform.start(() -> read(proof.term, number));
        return Duration.ofNanos(spacingNanos);
    }

    private void read(Entry.Fence term, long number) {
        long startNanos = platform.nanoTime();
        boolean held = false;
        try {
            held = exists(term);
        } catch (LedgerlineException e) {
            // Those who waited ask for themselves, and report the store's trouble if it lasts.
        } finally {
            settle(term, number, held, platform.nanoTime() - startNanos);
        }
    }

    private synchronized void settle(Entry.Fence term, long number, boolean held, long tookNanos) {
        inFlight--;
        // A stall must not space the reads that are there to get around it.
        usualNanos = usualNanos == 0 ? tookNanos : usualNanos + (Math.min(tookNanos, 2 * usualNanos) - usualNanos) / 16;
        waiting.removeIf(proof -> proof.note(term, number, held));
    }

    /** Deletes the term's marker, so that no later read takes its sequencer's word. */
    void revoke(Entry.@Nullable Fence term) {
        if (term != null) {
            log.markers().delete(term.term());
            gone = term;
        }
    }
}
