package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.platform.Phase;
import dev.ledgerline.core.platform.Trace;
import dev.ledgerline.core.replay.History;
import dev.ledgerline.core.replay.Replay;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.state.Transitions;
import dev.ledgerline.core.store.CorruptException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest state of one table that this process knows. Thread-safe. */
public final class Head {
    private static final Logger LOG = LoggerFactory.getLogger(Head.class);

    private final Storage storage;
    private final Log log;
    private final History history;
    private final Combiner<Probe> probes;
    private final AtomicReference<TableState> state = new AtomicReference<>(TableState.BLANK);
    private volatile @Nullable Long ownTerm;
    private volatile long lastSlotSent = -1;
    private volatile long movedNanos;
    private volatile Supplier<OptionalLong> shortcut = OptionalLong::empty;

    /** One caller's wait for a probe. */
    private static final class Probe extends Combiner.Waiter {
        TableState found = TableState.BLANK;
    }

    public Head(Storage storage, Log log, History history) {
        this.storage = storage;
        this.log = log;
        this.history = history;
        this.probes = new Combiner<>(storage.platform(), this::runProbe);
    }

    /** A true state of the table, but maybe an old one. No answer may rest on it. */
    public TableState peek() {
        return Objects.requireNonNull(state.get());
    }

    /** A state that holds every slot that was in the log when this call began. */
    public TableState current() {
        OptionalLong last = Trace.get(Phase.PROOF, shortcut);
        TableState known = peek();
        return last.isPresent() && known.slot() >= last.getAsLong() ? known : probe();
    }

    /** Has {@link #current} try {@code lastSlot} first, which gives the log's last slot as of its call, or nothing. */
    void prefer(Supplier<OptionalLong> lastSlot) {
        shortcut = lastSlot;
    }

    /** Like {@link #current}, from the store alone. Callers that wait together share a probe. */
    public TableState probe() {
        Probe probe = new Probe();
        if (!Trace.get(Phase.PROOF, () -> probes.await(probe, false))) {
            probes.withdraw(probe);
            throw Turns.tooLong("catching up with the log");
        }
        return probe.found;
    }

    /** How long ago this process last learned of a new slot. */
    public Duration sinceLastMove() {
        return Duration.ofNanos(storage.platform().nanoTime() - movedNanos);
    }

    /** Whether this process was the sequencer as of {@code at}. */
    public boolean leads(TableState at) {
        Long term = ownTerm;
        return term != null && at.isSequencedBy(term);
    }

    /**
     * Rebuilds the state without {@code damaged}, from an older root if need be.
     *
     * @return false, with nothing changed, if the table cannot do without one of them
     */
    public boolean rebuild(Set<RunId> damaged) {

        TableState rebuilt;
        try {
            rebuilt = history.newest(peek().upkeep().damaged(), damaged);
        } catch (CorruptException e) {
            LOG.error("{} cannot be rebuilt: {}", storage.store().location(), e.detail());
            return false;
        }
        if (rebuilt.layout().named().anyMatch(damaged::contains)) {
            return false;
        }
        replace(rebuilt);
        return true;
    }

    /** Starts again from the newest root, like a process that has met no damage yet. */
    public void reload() {
        replace(history.newest(List.of(), Set.of()));
    }

    /** Notes a slot of the sequencer's own before it is sent to the store. */
    void sending(long slot) {
        lastSlotSent = slot;
    }

    /** Whether this process leads as of {@code at} and has sent no later slot. If so, the next is absent or a fence. */
    boolean isOwnLastSlot(TableState at) {
        return leads(at) && at.slot() >= lastSlotSent;
    }

    void lead(long term) {
        ownTerm = term;
    }

    /** Takes the sequencer's word for a slot that it has made durable. Otherwise the next probe finds the slot. */
    void install(TableState before, TableState after) {
        advance(before, after);
    }

    private boolean advance(TableState before, TableState after) {
        if (!state.compareAndSet(before, after)) {
            return false;
        }
        if (after.slot() != before.slot()) {
            movedNanos = storage.platform().nanoTime();
        }
        // A busy log would otherwise push all else out of the cache, and through the old generation of the heap.
        if (after.merges().isEmpty() || !leads(after)) {
            log.forget(before.upkeep().checkpointSlot(), after.upkeep().checkpointSlot() - 1);
        }
        return true;
    }

    /** {@code next} may be a few slots behind the state that it replaces, which the next probe makes up for. */
    private void replace(TableState next) {
        probes.alone("catching up with the log", () -> state.set(next));
    }

    private void runProbe() {
        List<Probe> waiting = probes.takeAll();
        probes.serve(waiting, Head::failedToRead, () -> {
            catchUp();
            TableState found = peek();
            waiting.forEach(probe -> probe.found = found);
        });
    }

    static LedgerlineException failedToRead() {
        return LedgerlineException.busy("The coordinator failed to read the log. Try again.");
    }

    private void catchUp() {
        while (true) {
            TableState known = peek();
            TableState next = known.slot() < 0 ? null : follow(known);
            if (next == null) {
                next = history.newest(known.upkeep().damaged(), Set.of());
            }
            if (advance(known, next) || peek().slot() >= next.slot()) {
                return;
            }
        }
    }

    /** Returns null if cleanup or damage means that the log cannot be followed from {@code known}. */
    private @Nullable TableState follow(TableState known) {
        try {
            TableState next = new Replay(storage, log, Transitions.trusting(storage), known).toEnd();
            // An absent slot may be one that cleanup freed, and a present one a late write into it. Neither can be if
            // the floor, read afterwards, is still behind. A sequencer need not ask: the slot after its last is either
            // unwritten or a fence, and fences are never deleted.
            return (leads(known) && isOwnLastSlot(next)) || log.floor() <= known.slot() ? next : null;
        } catch (CorruptException e) {
            LOG.warn("{} Loading {} again.", e.detail(), storage.store().location());
            return null;
        }
    }
}
