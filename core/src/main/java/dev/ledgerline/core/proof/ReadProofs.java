package dev.ledgerline.core.proof;

import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.state.TableState;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the store must show, after a read has arrived, for that read to rest on a sequencer's word: that the term is in
 * force, and that the log still has the slot to be served. A restore by hand can undo that and spare the marker,
 * or bring back the marker of a term or table that has ended. Thread-safe.
 */
public final class ReadProofs {
    private final Log log;
    private final Marker marker;
    private final SharedChecks<Entry.Fence>.Check lastSlot;
    private final SharedChecks<Entry.Fence>.Check lastTerm;
    private final SharedChecks<Entry.Fence>.Check lastRecord;

    private final AtomicLong begunInTurn = new AtomicLong();
    private volatile @Nullable Held lastHeld;

    /** A proof that was made in turn, and held. They are numbered as they begin. */
    private record Held(long number, Entry.Fence term, long slot) {}

    /** One read's proof. For one thread. */
    public final class Proof {
        private final SharedChecks<Entry.Fence>.Proof checks;

        private Proof(Entry.Fence term) {
            checks = marker.beginProof(term, SharedChecks.Haste.READ)
                    .require(lastTerm)
                    .require(lastRecord);
        }

        /** Call it once the state to be served has been chosen, which the sequencer's word may have moved. */
        public void coverState() {
            checks.require(lastSlot);
        }

        public boolean await() {
            return checks.await();
        }

        public void cancel() {
            checks.cancel();
        }
    }

    /** @param newest the newest state that this process may serve */
    public ReadProofs(Log log, SharedChecks<Entry.Fence> checks, Marker marker, Supplier<TableState> newest) {
        this.log = log;
        this.marker = marker;
        this.lastSlot = checks.newCheck(term -> log.holds(LogCheck.lastOf(newest.get())));
        this.lastTerm = checks.newCheck(marker::isOfLastTerm);
        this.lastRecord = checks.newCheck(term -> !log.binding().hasSuccessor());
    }

    public Proof begin(Entry.Fence term) {
        return new Proof(term);
    }

    /** Call it when a read arrives, for {@link #holdsInTurn}. */
    public long begunInTurn() {
        return begunInTurn.get();
    }

    /**
     * The whole proof, one request after another, for a store that has no round trips. Another read's will do, if that
     * began after this read had arrived, and showed this slot or a later one of the same term.
     */
    public boolean holdsInTurn(long begunBefore, Entry.Fence term, TableState served) {
        Held other = lastHeld;
        if (other != null && other.number > begunBefore && other.term.equals(term) && other.slot >= served.slot()) {
            return true;
        }
        long number = begunInTurn.incrementAndGet();
        boolean holds = marker.exists(term)
                && log.holds(LogCheck.lastOf(served))
                && marker.isOfLastTerm(term)
                && !log.binding().hasSuccessor();
        if (holds) {
            lastHeld = new Held(number, term, served.slot());
        }
        return holds;
    }
}
