package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.replay.VacuumWitnesses;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Begins and ends this process's terms as a table's sequencer, by writing to the log. Thread-safe. */
public final class Takeover {
    private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);
    private static final int MAX_ROUNDS = 6;
    private static final int MARKER_ATTEMPTS = 3;

    /** A successor that deleted the marker has long written its fences by then. */
    private static final Duration RENEW_AFTER = Duration.ofSeconds(1);

    /** A marker that is lost again within this doubles the wait, since each renewal stops commits for a moment. */
    private static final Duration LONGEST_RENEW_AFTER = Duration.ofMinutes(1);

    private final Storage storage;
    private final Log log;
    private final Head head;
    private final Leadership leadership;
    private final Platform platform;
    private final Lock turn;
    private volatile long abstainUntilNanos;

    // Only the thread that renews uses these.
    private Entry.@Nullable Fence unmarked;
    private long unmarkedNanos;
    private long renewAfterNanos;

    Takeover(Storage storage, Log log, Head head, Leadership leadership) {
        this.storage = storage;
        this.log = log;
        this.head = head;
        this.leadership = leadership;
        this.platform = storage.platform();
        this.turn = platform.newLock();
        this.abstainUntilNanos = platform.nanoTime();
    }

    /** Tries to become the sequencer, unless that has changed since {@code seen}. */
    public void attempt(TableState seen, String address) {
        log.binding().yieldTo(seen.successor());
        if (leadership.isResigning()) {
            throw LedgerlineException.busy("This coordinator is shutting down. Nothing was written. Try another.");
        }
        if (platform.nanoTime() - abstainUntilNanos < 0) {
            throw LedgerlineException.busy(
                    "The other coordinators do not hear this one. Nothing was written. Try another.");
        }
        // Every write that was waiting comes here at once, and only the first need ask the store.
        if (!isSettled(seen)) {
            inTurn(() -> {
                if (!isSettled(seen)) {
                    succeed(seen.sequencer(), address);
                }
            });
        }
    }

    /** Begins a new term if this one has long been without a marker, so that reads need not probe. One thread at a time. */
    public void renewIfUnmarked() {
        TableState state = head.peek();
        Entry.Fence own = state.sequencer();
        if (own == null
                || !leadership.leads(state)
                || leadership.isResigning()
                || own.address().isEmpty()
                || !head.marker().isGone(own)) {
            return;
        }
        if (!own.equals(unmarked)) {
            long lastedNanos = platform.nanoTime() - unmarkedNanos - renewAfterNanos;
            renewAfterNanos = unmarked == null || lastedNanos > LONGEST_RENEW_AFTER.toNanos()
                    ? RENEW_AFTER.toNanos()
                    : Math.min(2 * renewAfterNanos, LONGEST_RENEW_AFTER.toNanos());
            unmarked = own;
            unmarkedNanos = platform.nanoTime();
        } else if (platform.nanoTime() - unmarkedNanos >= renewAfterNanos) {
            inTurn(() -> succeed(own, own.address()));
        }
    }

    /** Records how far the log has reached, if this process leads and the log has moved. */
    public void recordMilestone() {
        TableState state = head.peek();
        if (leadership.leads(state)) {
            head.check().recordMilestone(state);
        }
    }

    /** Logs that this process leads, unless the log is still being prepared, and may never be a table's. */
    public void announce() {
        if (log.binding().record() != null) {
            LOG.info(
                    "Sequencing {} from version {}",
                    storage.store().location(),
                    head.peek().version());
        }
    }

    /** Tells the other coordinators not to wait for this one, which never takes over again. */
    public void resign() {
        leadership.resign();
        endTerm();
    }

    /** Ends this process's term, and leaves the table to the others for {@code pause}. */
    public void standDown(Duration pause) {
        abstainUntilNanos = platform.nanoTime() + pause.toNanos();
        inTurn(this::endTerm);
    }

    /** Comes before an entry that ends the term, since the log then names none whose marker a reader could delete. */
    public void revokeMarker() {
        head.marker().revoke(head.peek().sequencer());
    }

    private void endTerm() {
        TableState state = head.peek();
        Sequencer sequencer = leadership.sequencer();
        if (sequencer != null && state.isSequencedBy(sequencer.term())) {
            head.marker().revoke(state.sequencer());
            sequencer.submit(draft -> List.of(new Entry.Resigned()));
            head.check().recordMilestone(head.peek());
        }
    }

    private void inTurn(Runnable work) {
        LockWaits.await(turn, "taking the table over");
        try {
            IoClass.LOG.run(work);
        } finally {
            turn.unlock();
        }
    }

    private boolean isSettled(TableState seen) {
        TableState known = head.peek();
        return known.slot() >= seen.slot()
                && (leadership.leads(known) || !Objects.equals(known.sequencer(), seen.sequencer()));
    }

    private void succeed(Entry.@Nullable Fence predecessor, String address) {
        TableState state = head.look();
        log.binding().yieldTo(state.successor());
        state.features().requireWritable();
        if (!Objects.equals(state.sequencer(), predecessor)) {
            head.probe();
            return;
        }
        if (predecessor != null && predecessor.isStray()) {
            // The term that it ended still has its marker.
            log.markers().deleteAllBut(predecessor.term());
        }
        AtomicReference<Entry.@Nullable Fence> own = new AtomicReference<>();
        List<Runnable> markers = List.of(
                () -> head.marker().revoke(predecessor),
                () -> own.set(newTerm(predecessor, address)),
                () -> new VacuumWitnesses(storage.store()).ensureOne(state));
        storage.resources().cores().forEachBlocking(markers.size(), i -> markers.get(i)
                .run());
        Entry.Fence fence = Objects.requireNonNull(own.get());
        // A fence must not take the place of a lost slot. Whoever finds a loss after this deletes the new marker.
        head.check().corroborate(state);
        if (predecessor != null) {
            leadership.end(predecessor.term());
        }
        TableState fenced = fence(state, fence);
        // The last sequencer may have required a feature while the fences were on their way.
        if (fenced != null && fenced.features().isWritable()) {
            head.check().recordMilestone(head.peek());
            leadership.begin(new Sequencer(storage, log, head, leadership, fence, fenced));
            announce();
        } else {
            head.marker().revoke(fence);
        }
    }

    /** Draws another term if the store leaves the marker of the first in doubt. */
    private Entry.Fence newTerm(Entry.@Nullable Fence predecessor, String address) {
        boolean givesWord = storage.store().isRemote() && !address.isEmpty();
        for (int attempt = 1; ; attempt++) {
            long term = platform.randomLong();
            try {
                log.markers().create(term);
                return new Entry.Fence(
                        term, address, givesWord, givesWord || (predecessor != null && predecessor.wide()));
            } catch (StoreException e) {
                if (attempt == MARKER_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    /** Fences as many slots as any predecessor can have had in flight. Returns the state after them, or null if others won. */
    private @Nullable TableState fence(TableState start, Entry.Fence fence) {
        TableState state = start;
        int span = fence.wide() ? Log.MAX_IN_FLIGHT : 1;
        int reach = 0;
        for (int round = 0; round < (fence.wide() ? MAX_ROUNDS : 1); round++) {
            TableState base = state;
            storage.resources()
                    .cores()
                    .forEachBlocking(
                            span - reach,
                            i -> log.fill(new Slot(
                                    fence.term(),
                                    base.digest(),
                                    base.slot() + 1 + i,
                                    base.version(),
                                    base.version(),
                                    base.timeMillis(),
                                    i,
                                    List.of(fence))));
            // The fences may have gone into slots that cleanup freed. Only following the log to them tells.
            state = head.look();
            boolean isLast = state.isSequencedBy(fence.term());
            reach = isLast ? reachOf(fence, start.slot(), state.slot()) : 0;
            if (reach >= span) {
                if (head.peek().slot() < state.slot()) {
                    head.probe();
                }
                return state;
            } else if (!isLast && !Objects.equals(state.sequencer(), start.sequencer())) {
                break;
            }
        }
        head.probe();
        return null;
    }

    /** How many slots up to {@code last} begin with {@code fence} and hold no other fence. */
    private int reachOf(Entry.Fence fence, long after, long last) {
        long first = last + 1;
        for (long number = last; number > after && last - first + 1 < Log.MAX_IN_FLIGHT; number--) {
            Slot slot = log.require(number);
            if (slot.isFence() && slot.term() != fence.term()) {
                break;
            }
            first = slot.isFence() ? number : first;
        }
        return (int) (last - first + 1);
    }
}
