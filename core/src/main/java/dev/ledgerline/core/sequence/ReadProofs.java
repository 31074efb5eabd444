package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.state.TableState;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * What the store must show, after a read has arrived, for that read to rest on a sequencer's word: that the term is in
 * force, and that the log still has the slot to be served. A restore by hand can undo that and spare the marker.
 * Thread-safe.
 */
final class ReadProofs {
    /**
     * A copy by hand can also bring back the marker of a term that has ended. Only the ending and the whole copy together,
     * within this time and unknown to the sequencer, get past the reads that do not look for that.
     */
    private static final Duration SUCCESSORS_SOUGHT_EVERY = Duration.ofSeconds(1);

    private final Log log;
    private final Platform platform;
    private final Marker marker;
    private final SharedChecks<Entry.Fence>.Check lastSlot;
    private final SharedChecks<Entry.Fence>.Check lastTerm;
    private final SharedChecks<Entry.Fence>.Check lastRecord;

    /** Until then no read need look for a later term or catalog record. */
    private volatile long unfollowedUntilNanos;

    /** One read's proof. For one thread. */
    final class Proof {
        private final long startNanos = platform.nanoTime();
        private final boolean seeksSuccessors = startNanos - unfollowedUntilNanos >= 0;
        private final SharedChecks<Entry.Fence>.Proof checks;

        private Proof(Entry.Fence term) {
            checks = marker.beginProof(term, SharedChecks.Haste.READ);
            if (seeksSuccessors) {
                checks.require(lastTerm).require(lastRecord);
            }
        }

        /** Call it once the state to be served has been chosen, which the sequencer's word may have moved. */
        void coverState() {
            checks.require(lastSlot);
        }

        boolean await() {
            boolean holds = checks.await();
            if (holds && seeksSuccessors) {
                unfollowedUntilNanos = startNanos + SUCCESSORS_SOUGHT_EVERY.toNanos();
            }
            return holds;
        }

        void cancel() {
            checks.cancel();
        }
    }

    /** @param newest the newest state that this process may serve */
    ReadProofs(
            Log log, Platform platform, SharedChecks<Entry.Fence> checks, Marker marker, Supplier<TableState> newest) {
        this.log = log;
        this.platform = platform;
        this.marker = marker;
        this.lastSlot = checks.newCheck(term -> log.holds(LogCheck.lastOf(newest.get())));
        this.lastTerm = checks.newCheck(marker::isOfLastTerm);
        this.lastRecord = checks.newCheck(term -> !log.binding().hasSuccessor());
        this.unfollowedUntilNanos = platform.nanoTime();
    }

    Proof begin(Entry.Fence term) {
        return new Proof(term);
    }

    /** The whole proof, one request after another, for a store that has no round trips. */
    boolean holdsInTurn(Entry.Fence term, TableState served) {
        return marker.exists(term)
                && log.holds(LogCheck.lastOf(served))
                && marker.isOfLastTerm(term)
                && !log.binding().hasSuccessor();
    }
}
