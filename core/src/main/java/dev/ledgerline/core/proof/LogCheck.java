package dev.ledgerline.core.proof;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Milestones;
import dev.ledgerline.core.log.Reach;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotCopy;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.replay.History;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.SideBySide;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a table whose log lacks a slot that a process has confirmed or served, unless its copy makes up for it. A lost slot and
 * one that a restore by hand has undone look alike, so neither the old state nor the shorter log may be served. Thread-safe.
 */
public final class LogCheck {
    private static final Logger LOG = LoggerFactory.getLogger(LogCheck.class);

    private final Storage storage;
    private final Log log;
    private final History history;
    private final Liveness liveness;
    private final LocalMilestone localMilestone;
    private final SlotRepair repair;
    private volatile @Nullable SlotId lost;
    private volatile Supplier<List<Seen>> seenByOthers = List::of;

    /** A slot that a process knows the store to have had. A fence may leave out one that is not confirmed. */
    public record Seen(SlotId slot, boolean confirmed) {}

    public LogCheck(Storage storage, Log log, History history, Liveness liveness) {
        this.liveness = liveness;
        this.history = history;
        this.storage = storage;
        this.log = log;
        this.repair = new SlotRepair(storage, log);
        this.localMilestone = new LocalMilestone(storage, log, this::lacks);
    }

    public static SlotId lastOf(TableState state) {
        return new SlotId(state.slot(), state.stamp());
    }

    /** Makes the requests in one round trip, or in order where there is none. */
    public void together(Runnable... requests) {
        if (storage.store().isRemote()) {
            SideBySide.run(storage.platform(), List.of(requests));
        } else {
            Stream.of(requests).forEachOrdered(Runnable::run);
        }
    }

    /** Reads nothing. */
    public boolean isStopped() {
        return lost != null;
    }

    /** Asks the store only if the table is stopped, to see whether the slot is back. */
    public void requireRunning() {
        SlotId missed = lost;
        if (missed != null) {
            require(missed);
            lost = null;
        }
    }

    /** Stops the table unless the log has this slot, or cleanup has passed it. */
    public void require(SlotId seen) {
        if (!log.holdsOrHasPassed(seen) && !isPutBack(seen)) {
            throw stopFor(seen);
        }
    }

    /** The same for the slot that this process builds on. False if it has fallen behind a cleanup, and must load anew. */
    public boolean requireBase(SlotId last) {
        if (log.holds(last)) {
            return true;
        }
        // A later root shows the cleanup too, should the floor have been lost.
        if (log.floor() > last.number() || (!log.isStored(last.number()) && history.hasRootAfter(last.number()))) {
            return false;
        }
        // The write beside this check may already have stated it, which takes it out of the last copies.
        Reach reach = log.milestones().reach();
        if (isPutBack(last, reach.copies().stream().filter(copy -> copy.sent()
                        .slotId()
                        .equals(last)))
                || isPutBack(last, reach.lastCopies().stream())) {
            return true;
        }
        throw stopFor(last);
    }

    /** For a slot that was absent a moment ago. */
    public boolean isPutBack(SlotId missed) {
        return isPutBack(missed, log.milestones().reach().lastCopies().stream());
    }

    private boolean isPutBack(SlotId missed, Stream<SlotCopy> candidates) {
        List<SlotCopy> copies =
                candidates.filter(copy -> copy.slot() <= missed.number()).toList();
        return !copies.isEmpty() && copies.stream().allMatch(repair::mend) && log.holds(missed);
    }

    public void askOthersWith(Supplier<List<Seen>> rollCall) {
        seenByOthers = rollCall;
    }

    /**
     * For an end of the log that has been read, and that no sequencer in force vouches for. Stops the table if the log
     * lacks a slot that another process has seen, or that may have been acknowledged.
     *
     * @return whether there is a later such slot, which the log has by now
     */
    public boolean corroborate(TableState end) {
        List<Seen> seen = new ArrayList<>();
        AtomicBoolean reachesFurther = new AtomicBoolean();
        together(
                () -> seen.addAll(seenByOthers.get()),
                this::heedLosses,
                () -> reachesFurther.set(heedReachBeyond(end)),
                () -> log.terms().requireFence(end.termOrdinal()));
        together(seen.stream()
                .distinct()
                .filter(one -> !one.slot().equals(lastOf(end)))
                .<Runnable>map(one -> () -> require(one, end))
                .toArray(Runnable[]::new));
        boolean isPassed =
                seen.stream().anyMatch(one -> one.confirmed() && one.slot().number() > end.slot());
        if (isPassed) {
            requireNext(end);
        }
        return isPassed || reachesFurther.get();
    }

    /**
     * Asks what {@link #corroborate} does, in one round trip, before the end of the term with this ordinal has been read. The
     * result tells whether an end plainly has all that anybody knows of.
     */
    public Predicate<TableState> survey(long ordinal) {
        List<Seen> seen = new ArrayList<>();
        List<SlotId> missed = new ArrayList<>();
        AtomicReference<Reach> listed = new AtomicReference<>();
        together(
                () -> seen.addAll(seenByOthers.get()),
                () -> missed.addAll(log.notices().list()),
                () -> listed.set(log.milestones().reach()),
                () -> log.terms().requireFence(ordinal));
        Reach reach = Objects.requireNonNull(listed.get());
        List<SlotId> known = Stream.of(
                        seen.stream().map(Seen::slot),
                        reach.confirmed().stream().map(Milestones.Milestone::slotId),
                        reach.lastCopies().stream().map(copy -> copy.sent().slotId()))
                .flatMap(slots -> slots)
                .toList();
        return end -> missed.isEmpty() && known.stream().allMatch(slot -> slot.number() < 0 || end.hasPassed(slot));
    }

    /** A copy without its slot may have landed first, or be all that is left of an acknowledged commit. Both are put back. */
    private boolean heedReachBeyond(TableState end) {
        Reach reach = log.milestones().reach();
        heed(reach);
        Slot.Stamp last = end.stamp();
        if (last == null) {
            return false;
        }
        together(reach.lastCopies().stream()
                .filter(copy -> copy.slot() > end.slot())
                .<Runnable>map(copy -> () -> {
                    if (!repair.mend(copy)) {
                        requireUnlessFenced(copy.sent().slotId(), copy.ordinal());
                    }
                })
                .toArray(Runnable[]::new));
        boolean isPassed =
                reach.confirmed().filter(reached -> reached.slot() > end.slot()).isPresent();
        if (isPassed) {
            requireNext(end);
        }
        return isPassed || !reach.copiesAfter(end.slot(), last.term()).isEmpty();
    }

    /** For an end behind which a slot is confirmed. If that was in flight together with a lost one, it shows no hole. */
    private void requireNext(TableState end) {
        requireBase(new SlotId(end.slot() + 1, null));
    }

    private void require(Seen seen, TableState end) {
        Slot.Stamp stamp = seen.slot().stamp();
        if (seen.confirmed()) {
            requireBase(seen.slot());
        } else if (stamp != null && end.isSequencedBy(stamp.term())) {
            requireUnlessFenced(seen.slot(), end.termOrdinal());
        }
    }

    /** For a slot that was stored but not confirmed. Once its term has ended, its number may be another's. */
    void requireUnlessFenced(SlotId stored, long ordinal) {
        if (!log.holdsOrHasPassed(stored) && log.terms().newest() == ordinal && !isPutBack(stored)) {
            throw stopFor(stored);
        }
    }

    /** Stops the table for what other processes have missed, or if it has not got as far as its milestone. */
    public void heedNotices() {
        together(this::heedLosses, () -> heed(log.milestones().reach()));
    }

    private void heed(Reach reach) {
        reach.confirmed().filter(this::lacks).ifPresent(reached -> require(reached.slotId()));
    }

    /** A log that is gone altogether gets a message of its own, from whoever would serve it. */
    private boolean lacks(Milestones.Milestone reached) {
        return !log.holdsOrHasPassed(reached.slotId())
                && !log.listing().isGone()
                && !goesOnFrom(reached)
                && !isPutBack(reached.slotId());
    }

    public LocalMilestone localMilestone() {
        return localMilestone;
    }

    /** Whether the same history has got further. A slot that a root has passed may be damaged without stopping the table. */
    private boolean goesOnFrom(Milestones.Milestone reached) {
        if (!history.hasRootAfter(reached.slot() - 1)) {
            return false;
        }
        TableState end = history.newest(List.of(), Set.of());
        return end.slot() > reached.slot() && end.digestAt(reached.slot()).orElse(reached.digest()) == reached.digest();
    }

    /** Keeps processes that never saw {@code confirmed} from serving a log that lacks it. */
    public void recordMilestone(TableState confirmed) {
        addMilestone(confirmed);
        pruneMilestones();
    }

    public void pruneMilestones() {
        tryTo("delete milestones", log.milestones()::prune);
    }

    /** The same without the requests that delete the earlier ones. */
    public void addMilestone(TableState confirmed) {
        tryTo("record a milestone", () -> {
            // A write would make the folders of a store that has been moved away, which would be in the way of its
            // return.
            if (confirmed.stamp() != null
                    && !log.milestones().states(confirmed.slot())
                    && log.binding().isKept()) {
                log.storeStandIns();
                log.milestones().add(milestoneOf(confirmed));
            }
        });
    }

    /** Comes before an answer that rests on {@code slot}, so that the loss of one object cannot hide it. */
    public void requireMilestone(long slot, Milestones.Milestone confirmed) {
        if (log.milestones().covers(slot)) {
            return;
        }
        IoClass.LOG.run(() -> {
            try {
                log.milestones().add(confirmed);
            } catch (StoreException first) {
                log.milestones().add(confirmed);
            }
        });
    }

    /** The same in any process. It writes nothing if the store's newest {@code isEnough}, so a full store can answer. */
    public void requireMilestone(TableState served, Predicate<Milestones.Milestone> isEnough) {
        if (served.stamp() == null || log.milestones().covers(served.slot())) {
            return;
        }
        try {
            Reach reach = log.milestones().reach();
            if (reach.confirmed().filter(isEnough).isEmpty()) {
                log.storeStandIns();
            }
            if (reach.coveredUpTo(milestoneOf(served)).filter(isEnough).isEmpty()) {
                requireMilestone(served.slot(), milestoneOf(served));
            } else {
                log.milestones().makeDurable(reach);
            }
        } catch (StoreException e) {
            throw outcomeUnknown(e.detail());
        }
    }

    /** For a state of format 3 or later. */
    public static Milestones.Milestone milestoneOf(TableState state) {
        return new Milestones.Milestone(
                state.slot(), Objects.requireNonNull(state.stamp()), state.version(), state.digest());
    }

    /** Stops the table for what other processes have missed. If the store fails, that is left to the next audit. */
    public void tryToHeedLosses() {
        tryTo("look for notices", this::heedLosses);
    }

    private void heedLosses() {
        for (SlotId missed : log.notices().list()) {
            require(missed);
            tryTo("withdraw a notice", () -> log.notices().withdraw(missed));
        }
    }

    /** A table that has been dropped or replaced is not damaged, whatever has become of its log. */
    private CorruptException stopFor(SlotId missed) {
        log.binding().requireInForce();
        CorruptException loss = log.lacks(missed);
        if (!missed.equals(lost)) {
            LOG.error("{} is stopped. {}", storage.store().location(), loss.detail());
        }
        lost = missed;
        // A notice would make the folders of a log that has been moved away, which would be in the way of its return.
        tryTo("leave a notice", () -> {
            if (!log.notices().list().contains(missed) && !log.listing().isGone()) {
                log.notices().leave(missed);
            }
        });
        // Whoever finds a term ended looks for notices, and a takeover does so once its own term can be found.
        tryTo("end the terms", liveness::endAll);
        return loss;
    }

    /** A process may have no right to write. */
    private void tryTo(String what, Runnable change) {
        try {
            change.run();
        } catch (LedgerlineException e) {
            LOG.debug("Could not {}: {}", what, e.detail());
        }
    }

    public static LedgerlineException outcomeUnknown(String cause) {
        return new LedgerlineException(
                ErrorCode.OUTCOME_UNKNOWN,
                "The store did not confirm the write (" + cause
                        + "). Repeat the request with the same Idempotency-Key to find out.");
    }
}
