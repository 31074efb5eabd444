package dev.ledgerline.core.sequence;

import dev.ledgerline.core.catalog.TableEndedException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.replay.History;
import dev.ledgerline.core.log.replay.Replay;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Transitions;
import dev.ledgerline.core.proof.Liveness;
import dev.ledgerline.core.proof.LogCheck;
import dev.ledgerline.core.proof.SetBackCheck;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.CorruptException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a table's log from a known state to its end, and makes sure that this is no hole and no other log. Thread-safe. */
final class TailReader {
    private static final Logger LOG = LoggerFactory.getLogger(TailReader.class);

    /** A process that has not seen the log's end for this long may have many slots to fetch. */
    private static final Duration ABSENCE = Duration.ofSeconds(1);

    /** A root takes a few requests to find and read, so it is the shorter way across this many slots. */
    static final int FAR = 32;

    private static final int CACHED_AHEAD = 1000;

    private final Storage storage;
    private final Log log;
    private final History history;
    private final Leadership leadership;
    private final LogCheck check;
    private final Liveness liveness;
    private final SetBackCheck setBack;
    private final Platform platform;
    private final Lock returning;
    private final AtomicReference<Growth> lastGrowth = new AtomicReference<>(new Growth(-1, 0));
    private volatile long readNanos;

    /** A sequencer's last confirmed slot, at some moment after a read arrived. */
    record Word(Entry.Fence term, long lastSlot) {}

    /** When a reading first ended at a slot. */
    private record Growth(long slot, long nanos) {}

    TailReader(
            Storage storage,
            Log log,
            History history,
            Leadership leadership,
            LogCheck check,
            Liveness liveness,
            SetBackCheck setBack) {
        this.setBack = setBack;
        this.storage = storage;
        this.log = log;
        this.history = history;
        this.leadership = leadership;
        this.check = check;
        this.liveness = liveness;
        this.platform = storage.platform();
        this.returning = platform.newLock();
    }

    /** How long ago a reading first found the last slot that any has found, unless that lies before {@code slot}. */
    Optional<Duration> sinceReaching(long slot) {
        Growth read = Objects.requireNonNull(lastGrowth.get());
        return read.slot() >= slot
                ? Optional.of(Duration.ofNanos(platform.nanoTime() - read.nanos()))
                : Optional.empty();
    }

    /** Readings side by side would each fetch all that was missed. In turn, the later ones find it at hand. */
    <T> T inTurnIfAbsent(Duration sinceLastMove, Supplier<T> reading) {
        if (Math.min(platform.nanoTime() - readNanos, sinceLastMove.toNanos()) < ABSENCE.toNanos()) {
            return reading.get();
        }
        LockWaits.await(returning, "catching up with the log");
        try {
            return reading.get();
        } finally {
            returning.unlock();
        }
    }

    /** @param word spares the listings that would otherwise have to tell the end from a hole */
    TableState readToEnd(TableState known, @Nullable Word word) {
        check.requireRunning();
        TableState end;
        try {
            end = known.slot() < 0 ? load(known) : readOn(known, word);
        } catch (CorruptException e) {
            // People remove a dropped table's folder.
            log.binding().requireInForce();
            throw e;
        }
        readNanos = platform.nanoTime();
        if (end.slot() > known.slot()) {
            lastGrowth.updateAndGet(last -> last.slot() < end.slot() ? new Growth(end.slot(), readNanos) : last);
        }
        return end;
    }

    private TableState load(TableState blank) {
        AtomicReference<TableState> end = new AtomicReference<>(blank);
        readInForce(() -> end.set(newest(blank)), setBack.witnesses()::read);
        TableState loaded = Objects.requireNonNull(end.get());
        // A copy that no record names is read for a recovery, which looks for the files itself.
        if (log.binding().record() != null) {
            check.localMilestone().require(loaded);
            setBack.require(loaded);
        }
        return loaded;
    }

    /** A root whose slot the log lacks may have landed late, in a log that was put back meanwhile. */
    private TableState newest(TableState known) {
        TableState end = history.newest(known.upkeep().damaged(), Set.of());
        SlotId last = LogCheck.lastOf(end);
        if (end.upkeep().checkpointSlot() == end.slot() && !log.holdsOrHasPassed(last) && !check.isPutBack(last)) {
            throw log.lacks(last);
        }
        return end;
    }

    private void readInForce(Runnable reading, Runnable beside) {
        check.together(reading, beside, () -> {
            if (log.binding().hasSuccessor()) {
                throw new TableEndedException(log.binding().name());
            }
        });
    }

    private TableState readOn(TableState known, @Nullable Word word) {
        AtomicReference<@Nullable TableState> followed = new AtomicReference<>();
        AtomicBoolean isHeld = new AtomicBoolean();
        try {
            readInForce(
                    () -> followed.set(follow(known, word)),
                    () -> isHeld.set(check.requireBase(LogCheck.lastOf(known))));
        } catch (CorruptException e) {
            log.forget(known.slot() + 1, known.slot() + CACHED_AHEAD);
            throw e;
        }
        TableState near = isHeld.get() ? followed.get() : null;
        TableState end = near == null ? newest(known) : near;
        if (end.slot() < Math.max(known.slot(), word == null ? -1 : word.lastSlot())) {
            throw CorruptException.missing(log.nameOf(end.slot() + 1));
        }
        return end;
    }

    /** Returns null if cleanup or damage means that the log cannot be followed from {@code known}. */
    private @Nullable TableState follow(TableState known, @Nullable Word word) {
        long newestTerm = log.terms().newest();
        try {
            Replay replay = new Replay(storage, log, Transitions.trusting(storage), known);
            TableState near = replay.toEndWithin(FAR);
            TableState root = near == null ? history.rootAhead(replay.state(), FAR) : null;
            if (root != null) {
                replay = new Replay(storage, log, Transitions.trusting(storage), root);
            }
            TableState next = near == null ? replay.toEnd() : near;
            if (word != null
                    && word.term().equals(next.sequencer())
                    && next.slot() >= word.lastSlot()
                    && liveness.lasts(word.term())) {
                return next;
            }
            Sequencer own = leadership.sequencer();
            boolean isOwnEnd = own != null && known.isSequencedBy(own.term()) && own.hasSentNothingAfter(next);
            // An absent slot may be one that cleanup freed, and a present one a late write into it. Neither can be if
            // the floor, read afterwards, is still behind. A sequencer need not ask: the slot after its last is either
            // unwritten or a fence, and fences are never deleted.
            long from = (root == null ? known : root).slot();
            AtomicBoolean isWhole = new AtomicBoolean();
            check.together(() -> history.requireEnd(next.slot()), () -> isWhole.set(isOwnEnd || log.floor() <= from));
            return isWhole.get() ? next : null;
        } catch (CorruptException e) {
            // What was read ahead may be a slot that the store has taken back since.
            log.forget(known.slot() + 1, known.slot() + CACHED_AHEAD);
            if (log.terms().newest() > newestTerm) {
                // The replay may have passed from slots that a new fence left out to those behind that fence.
                return follow(known, word);
            } else if (log.floor() <= known.slot()) {
                LOG.warn("{} Loading {} again.", e.detail(), storage.store().location());
            }
            return null;
        }
    }
}
