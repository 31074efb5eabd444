package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Origin;
import dev.ledgerline.core.replay.History;
import dev.ledgerline.core.replay.Replay;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.state.Transitions;
import dev.ledgerline.core.store.CorruptException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a table's log from a known state to its end, and makes sure that this is no hole and no other log. Thread-safe. */
final class EndReader {
    private static final Logger LOG = LoggerFactory.getLogger(EndReader.class);

    /** How often a reading of the log looks in every way for lost slots, and for a removed folder. */
    private static final Duration SURVEY_EVERY = Duration.ofSeconds(1);

    /** A process that has not seen the log's end for this long may have many slots to fetch. */
    private static final Duration ABSENCE = Duration.ofSeconds(1);

    /** A root takes a few requests to find and read, so it is the shorter way across this many slots. */
    static final int FAR = 32;

    private static final int CACHED_AHEAD = 1000;

    private final Storage storage;
    private final Log log;
    private final History history;
    private final Leadership leadership;
    private final Continuity continuity;
    private final Arrival arrival;
    private final Platform platform;
    private final Lock returning;
    private final AtomicReference<Growth> lastGrowth = new AtomicReference<>(new Growth(-1, 0));
    private volatile long surveyedNanos;
    private volatile long readNanos;

    /** When a reading first ended at a slot. */
    private record Growth(long slot, long nanos) {}

    EndReader(
            Storage storage, Log log, History history, Leadership leadership, Continuity continuity, Arrival arrival) {
        this.storage = storage;
        this.log = log;
        this.history = history;
        this.leadership = leadership;
        this.continuity = continuity;
        this.arrival = arrival;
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

    /** @param mustSurvey whether to look in every way for lost slots, however lately that was done */
    TableState readToEnd(TableState known, boolean mustSurvey) {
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
        } else if (known.exists() && followed != null && isTakenOver(known, followed)) {
            // Most fences may follow any version, so they do not show that the slots before them were undone.
            continuity.checkRestored(known, true);
        }
        requireSameLog(known);
        TableState end = followed == null ? history.newest(known.upkeep().damaged(), Set.of()) : followed;
        if (end.slot() < known.slot()) {
            throw CorruptException.missing(Log.nameOf(end.slot() + 1));
        }
        return end;
    }

    private static boolean isTakenOver(TableState known, TableState later) {
        return later.slot() > known.slot() && !Objects.equals(later.sequencer(), known.sequencer());
    }

    private void requireSameLog(TableState known) {
        if (log.origin().isGone() && known.sequencer() != null) {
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
}
