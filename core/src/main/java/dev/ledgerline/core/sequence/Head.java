package dev.ledgerline.core.sequence;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Origin;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.replay.History;
import dev.ledgerline.core.replay.Replay;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.Trace;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.state.Transitions;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest state of one table that this process may serve. It never holds a slot that a later read, anywhere, could
 * lack. Thread-safe.
 */
public final class Head {
    private static final Logger LOG = LoggerFactory.getLogger(Head.class);

    /** A sequencer that has more to write confirms a slot with its next, well within this. */
    private static final Duration QUIET = Duration.ofMillis(200);

    private static final Duration LOOKS_APART = Duration.ofMillis(20);

    /** How often a reading of the log looks in every way for lost slots, and for a removed folder. */
    private static final Duration SURVEY_EVERY = Duration.ofSeconds(1);

    /** A process that has not seen the log's end for this long may have many slots to fetch. */
    private static final Duration ABSENCE = Duration.ofSeconds(1);

    /** A root takes a few requests to find and read, so it is the shorter way across this many slots. */
    static final int FAR = 32;

    private static final int CACHED_AHEAD = 1000;

    private final Storage storage;
    private final Platform platform;
    private final Log log;
    private final History history;
    private final Leadership leadership;
    private final Marker marker;
    private final Continuity continuity;
    private final Arrival arrival;
    private final Combiner<Probe> probes;
    private final Lock returning;
    private final AtomicReference<TableState> state = new AtomicReference<>(TableState.BLANK);

    /** The last slot that this process has confirmed or may have served. A rebuild can leave the state behind it. */
    private final AtomicLong lastSlot = new AtomicLong(-1);

    /** A command that reads the store itself may have no right to delete, and answers no coordinator's clients. */
    private volatile boolean isCoordinator = true;

    private volatile long movedNanos;
    private volatile long surveyedNanos;
    private volatile long readNanos;
    private final AtomicReference<Growth> lastGrowth = new AtomicReference<>(new Growth(-1, 0));
    private volatile ToLongFunction<TableState> sequencersWord = known -> -1;

    /** When a reading first ended at a slot. */
    private record Growth(long slot, long nanos) {}

    /** One caller's wait for a probe. */
    private static final class Probe extends Combiner.Waiter {
        TableState found = TableState.BLANK;
    }

    Head(Storage storage, Log log, History history, Leadership leadership) {
        this.storage = storage;
        this.platform = storage.platform();
        this.log = log;
        this.history = history;
        this.leadership = leadership;
        this.marker = new Marker(log, platform);
        this.continuity = new Continuity(log, history);
        this.arrival = new Arrival(storage, log);
        this.probes = new Combiner<>(platform, this::runProbe);
        this.returning = platform.newLock();
    }

    /** A true state of the table, but maybe an old one. No answer may rest on it. */
    public TableState peek() {
        return Objects.requireNonNull(state.get());
    }

    /** A state that holds every slot that was acknowledged or served, by anyone, before this call began. */
    public TableState current() {
        return ahead(Function.identity());
    }

    /**
     * Runs {@code work} on the {@linkplain #current current} state, without waiting for the proof that it is. If the
     * proof fails, the result or failure is dropped and the work runs again, so it must tell nobody what it sees.
     */
    public <T> T ahead(Function<TableState, T> work) {
        TableState known = peek();
        Entry.Fence term = known.sequencer();
        if (term != null && marker.isInForce(term)) {
            Marker.Proof proof = marker.beginProof(term);
            try {
                long last = leads(known) ? ownWord() : Trace.get(Phase.PROOF, () -> sequencersWord.applyAsLong(known));
                TableState likely = peek();
                if (last >= 0 && likely.slot() >= last) {
                    Supplier<T> outcome = outcomeOf(work, likely);
                    if (Trace.get(Phase.PROOF, proof::await)) {
                        return outcome.get();
                    }
                }
            } finally {
                proof.cancel();
            }
        }
        return work.apply(probe());
    }

    private long ownWord() {
        Sequencer own = leadership.sequencer();
        return own != null && own.knowsEnd() ? lastSlot.get() : -1;
    }

    private static <T> Supplier<T> outcomeOf(Function<TableState, T> work, TableState state) {
        try {
            T result = work.apply(state);
            return () -> result;
        } catch (LedgerlineException e) {
            return () -> {
                throw e;
            };
        }
    }

    /** Has reads ask {@code word}, which catches up with the sequencer and gives its last slot, or else -1. */
    void askSequencerWith(ToLongFunction<TableState> word) {
        sequencersWord = word;
    }

    /** Lets this process read a store in which it may not delete a marker. */
    public void serveNoClients() {
        isCoordinator = false;
    }

    /** Like {@link #current}, without resting on a marker. Callers that wait together share a probe. */
    public TableState probe() {
        Probe probe = new Probe();
        if (!Trace.get(Phase.PROOF, () -> probes.await(probe))) {
            throw LockWaits.tooLong("catching up with the log");
        }
        return probe.found;
    }

    /** The state at the end of the log. It may be ahead of the sequencer, so only a takeover may rest on it. */
    public TableState look() {
        return inTurnIfAbsent(() -> look(false));
    }

    /** Like {@link #look}, for writing a fence: it does all that can be done to tell the end of the log from a hole. */
    TableState survey() {
        TableState end = look(true);
        log.requireBase(end.slot(), end::mayEndWith);
        return end;
    }

    /** Whether the table's folder was removed. This head then refuses everything, and the table must be opened anew. */
    public boolean isAbandoned() {
        return log.origin().isGone();
    }

    /** Whether the folder may be a copy that is not yet whole, so that only somebody's request may take it over. */
    public boolean mayBeHalfCopied() {
        return arrival.mayBeUnfinished(peek());
    }

    private TableState look(boolean mustSurvey) {
        TableState known = peek();
        TableState end = readToEnd(known, mustSurvey);
        if (end.slot() > known.slot() && isServable(end)) {
            offer(known, end);
        }
        return end;
    }

    /** How long ago this process last learned of a new slot. */
    public Duration sinceLastMove() {
        return Duration.ofNanos(platform.nanoTime() - movedNanos);
    }

    /** How long ago this process first saw the log's last slot, which it may not have served yet. */
    public Duration sinceLogGrew() {
        Growth read = Objects.requireNonNull(lastGrowth.get());
        return read.slot() >= peek().slot() ? Duration.ofNanos(platform.nanoTime() - read.nanos()) : sinceLastMove();
    }

    /** Whether this process was the sequencer as of {@code at}. */
    public boolean leads(TableState at) {
        return leadership.leads(at);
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

    Marker marker() {
        return marker;
    }

    Continuity continuity() {
        return continuity;
    }

    long lastSlot() {
        return lastSlot.get();
    }

    /** Takes slots that their sequencer has confirmed. If the state has moved meanwhile, the next probe finds them. */
    boolean offer(TableState before, TableState after) {
        lastSlot.accumulateAndGet(after.slot(), Math::max);
        if (!state.compareAndSet(before, after)) {
            return false;
        }
        if (after.slot() != before.slot()) {
            movedNanos = platform.nanoTime();
        }
        if (after.upkeep().checkpointSlot() != before.upkeep().checkpointSlot()) {
            history.noteCheckpoint(after);
        }
        // A busy log would otherwise push all else out of the cache, and through the old generation of the heap.
        if (after.merges().isEmpty() || !leads(after)) {
            log.forget(before.upkeep().checkpointSlot(), after.upkeep().checkpointSlot() - 1);
        }
        return true;
    }

    /** {@code next} may be a few slots behind the state that it replaces, which the next probe makes up for. */
    private void replace(TableState next) {
        makeServable(next);
        lastSlot.accumulateAndGet(next.slot(), Math::max);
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

    /** The end that the first reading finds is far enough, however the log has grown by the time that a state has it. */
    private void catchUp() {
        record Reading(TableState known, TableState end) {}
        long needed = Long.MAX_VALUE;
        do {
            Reading reading = inTurnIfAbsent(() -> {
                TableState known = peek();
                return new Reading(known, readToEnd(known, false));
            });
            makeServable(reading.end);
            if (offer(reading.known, reading.end)) {
                return;
            }
            needed = Math.min(needed, reading.end.slot());
        } while (peek().slot() < needed);
    }

    /** Readings side by side would each fetch all that was missed. In turn, the later ones find it at hand. */
    private <T> T inTurnIfAbsent(Supplier<T> reading) {
        long nowNanos = platform.nanoTime();
        if (Math.min(nowNanos - readNanos, nowNanos - movedNanos) < ABSENCE.toNanos()) {
            return reading.get();
        }
        LockWaits.await(returning, "catching up with the log");
        try {
            return reading.get();
        } finally {
            returning.unlock();
        }
    }

    private TableState readToEnd(TableState known, boolean mustSurvey) {
        long startNanos = platform.nanoTime();
        boolean surveys = known.slot() < 0 || mustSurvey || startNanos - surveyedNanos >= SURVEY_EVERY.toNanos();
        TableState end = arrival.settled(known, () -> known.slot() < 0 ? load(known) : readOn(known, surveys));
        if (surveys) {
            surveyedNanos = startNanos;
        }
        readNanos = platform.nanoTime();
        if (end.slot() > known.slot()) {
            lastGrowth.updateAndGet(last -> last.slot() < end.slot() ? new Growth(end.slot(), readNanos) : last);
        }
        return end;
    }

    private TableState load(TableState blank) {
        Origin origin = log.origin();
        if (origin.known() != null) {
            // An earlier attempt may have met another log.
            origin.requireSame();
        }
        origin.learn();
        // Another thread may learn of a log that begins after this one has found none.
        boolean hadBegun = origin.known() != null;
        TableState end = history.newest(blank.upkeep().damaged(), Set.of());
        if (end.slot() >= 0) {
            // The log may have begun meanwhile.
            origin.learn();
        } else if (hadBegun) {
            origin.abandon();
        }
        origin.requireNotGone();
        return end;
    }

    private TableState readOn(TableState known, boolean surveys) {
        // People remove a dropped table's folder to get the space back, and may use the name again at once.
        boolean isDropped = known.identity() != null && !known.exists();
        boolean checksFirst = surveys || isDropped;
        if (checksFirst) {
            continuity.check();
        }
        if (isDropped) {
            continuity.checkLastSlot(known);
        }
        if (isDropped || !storage.store().isRemote()) {
            continuity.checkCopy(known);
        }
        requireSameLog(known);
        if (isDropped) {
            continuity.requireLastSlot(known);
        }
        TableState followed = follow(known, surveys);
        if (checksFirst) {
            log.origin().checkFolder();
        } else {
            continuity.check();
        }
        if (!storage.store().isRemote() && known.exists()) {
            continuity.checkRestored(known, surveys || followed == null);
        }
        requireSameLog(known);
        TableState end = followed == null ? history.newest(known.upkeep().damaged(), Set.of()) : followed;
        if (end.slot() < known.slot()) {
            throw CorruptException.missing(Log.nameOf(end.slot() + 1));
        }
        return end;
    }

    private void requireSameLog(TableState known) {
        if (isAbandoned() && known.sequencer() != null) {
            leadership.end(known.sequencer().term());
        }
        log.origin().requireNotGone();
    }

    /** Returns null if cleanup or damage means that the log cannot be followed from {@code known}. */
    private @Nullable TableState follow(TableState known, boolean surveys) {
        try {
            Replay replay = new Replay(storage, log, Transitions.trusting(storage), known);
            TableState near = replay.toEndWithin(FAR);
            TableState root = near == null ? history.rootAhead(replay.state(), FAR) : null;
            if (root != null) {
                replay = new Replay(storage, log, Transitions.trusting(storage), root);
            }
            TableState next = near == null ? replay.toEnd() : near;
            Sequencer own = leadership.sequencer();
            boolean isOwnEnd = own != null && known.isSequencedBy(own.term()) && own.hasSentNothingAfter(next);
            if (surveys) {
                history.requireEnd(next.slot());
            } else if (!storage.store().isRemote()) {
                // A remote store has been listed already.
                log.requireNoHole(next.slot() + 1);
            }
            // An absent slot may be one that cleanup freed, and a present one a late write into it. Neither can be if
            // the floor, read afterwards, is still behind. A sequencer need not ask: the slot after its last is either
            // unwritten or a fence, and fences are never deleted.
            return isOwnEnd || log.floor() <= (root == null ? known : root).slot() ? next : null;
        } catch (CorruptException e) {
            // What was read ahead may be a slot that the store has taken back since.
            log.forget(known.slot() + 1, known.slot() + CACHED_AHEAD);
            if (log.floor() <= known.slot()) {
                LOG.warn("{} Loading {} again.", e.detail(), storage.store().location());
            }
            return null;
        }
    }

    /** Whether no read that takes the sequencer's word can fall behind {@code found}, as far as that is plain to see. */
    private boolean isServable(TableState found) {
        if (!marker.isInForce(found.sequencer()) || found.slot() <= lastSlot.get() || leads(found)) {
            return true;
        }
        // Before a term's first write, all that there is to serve came from terms whose markers are gone.
        Slot last = log.read(found.slot());
        return last != null && (last.isFence() || !found.isSequencedBy(last.term()));
    }

    /** Waits until the sequencer is known to have confirmed the last slot of {@code found}, or else ends its word. */
    private void makeServable(TableState found) {
        List<Long> later = List.of();
        long quietSinceNanos = platform.nanoTime();
        while (!isServable(found) && sequencersWord.applyAsLong(found) < found.slot()) {
            List<Long> listed = log.list(found.slot() + 1, 2 * Log.MAX_IN_FLIGHT);
            Slot newest = listed.isEmpty() ? null : log.read(listed.get(listed.size() - 1));
            if (newest != null && !newest.isStray() && newest.lastConfirmed() >= found.slot()) {
                // If another term wrote it, the marker is gone.
                return;
            } else if (!listed.equals(later)) {
                later = listed;
                quietSinceNanos = platform.nanoTime();
            } else if (platform.nanoTime() - quietSinceNanos >= QUIET.toNanos() || isLongIdle(found)) {
                revokeToServe(found);
                return;
            }
            platform.sleep(LOOKS_APART);
        }
    }

    private void revokeToServe(TableState found) {
        try {
            marker.revoke(found.sequencer());
        } catch (StoreException e) {
            if (isCoordinator || !e.isDenied()) {
                throw e;
            }
            // By then the sequencer has confirmed the slot, or gives no word. The rest allows for clocks' rates.
            platform.sleep(Sequencer.WORD_LASTS.plus(QUIET));
        }
    }

    private boolean isLongIdle(TableState found) {
        return platform.nowMillis() - found.timeMillis() > 10 * QUIET.toMillis();
    }
}
