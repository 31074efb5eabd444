package dev.ledgerline.core.upkeep.checkpoint;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.log.replay.Relayout;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.log.replay.Roots;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Upkeep;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.Trace;
import dev.ledgerline.core.sequence.LockWaits;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a checkpoint for every hundredth version, at a cost that depends only on the commits since the last one.
 *
 * <p>A checkpoint is the previous root plus the log up to its version, with the inline tail folded into stored runs.
 * Those runs enter the log first and the root is written last, so a root never names anything unfinished, and a crash
 * at any step leaves either a whole root or none. Thread-safe.
 */
public final class Checkpointer {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
    private static final int MAX_CHECKPOINTS_BEHIND = 8;

    /** Only small commits go on beyond this, so that a replay from the root before them stays within its allowance. */
    private static final long TAIL_BYTES_FOR_LARGE_COMMITS = 8 << 20;

    private static final Duration POLL = Duration.ofMillis(20);
    private static final int ATTEMPTS = 3;
    private static final String ACTIVITY = "writing a checkpoint";

    private final TableLog table;
    private final Storage storage;
    private final LongSupplier maxTailBytes;
    private final Lock working;
    private final SkippedRoots skipped;
    private final TailGauge headTail = new TailGauge();
    private final TailGauge draftTail = new TailGauge();

    /** Guarded by {@link #working}. */
    private final CheckpointPipeline pipeline;

    /** Measures a tail once for each slot, since every commit asks. */
    private static final class TailGauge {
        private record Reading(long slot, long bytes) {}

        private volatile Reading last = new Reading(-1, 0);

        long bytesOf(TableState state) {
            Reading reading = last;
            if (reading.slot != state.slot()) {
                reading = new Reading(state.slot(), state.layout().tailBytes());
                last = reading;
            }
            return reading.bytes;
        }
    }

    /** @param maxTailBytes which commits wait so as not to pass; the tail is folded well before, checkpoint or not */
    public Checkpointer(TableLog table, LongSupplier maxTailBytes, Previews previews) {
        this.table = table;
        this.storage = table.storage();
        this.maxTailBytes = maxTailBytes;
        this.working = storage.platform().newLock();
        this.skipped = new SkippedRoots(table);
        this.pipeline = new CheckpointPipeline(table, previews);
    }

    /** Whether {@link #runDue} has anything to do. */
    public boolean isDue(TableState state) {
        return table.head().leads(state)
                && (state.upkeep().hasDiverged()
                        || state.isCheckpointDue()
                        || hasTooManySlots(state)
                        || !pipeline.isIdle()
                        || state.layout().tailBytes() > tailBytesForLargeCommits() / 2);
    }

    private static boolean hasTooManySlots(TableState state) {
        Upkeep upkeep = state.upkeep();
        return state.exists()
                && Roots.areFarApart(upkeep.checkpointVersion(), upkeep.checkpointSlot(), RootName.of(state));
    }

    /** Whether a commit of {@code inlineBytes} must be kept out of {@code draft} until checkpoints have caught up. */
    public boolean isBehind(TableState draft, long inlineBytes) {
        return exceeds(draft, draftTail, 2 * MAX_CHECKPOINTS_BEHIND, tailBytesFor(draft, inlineBytes));
    }

    /** Leaves room for the commits that are on their way to the log, since sending those back costs more than a wait. */
    private boolean isNearlyBehind(TableState head, long inlineBytes) {
        return exceeds(head, headTail, MAX_CHECKPOINTS_BEHIND, tailBytesFor(head, inlineBytes) * 3 / 4) && isDue(head);
    }

    private boolean exceeds(TableState state, TailGauge tail, long checkpointsNotBegun, long tailBytes) {
        long begun = Math.max(state.upkeep().checkpointVersion(), pipeline.newestVersionUnderWay());
        return state.exists()
                && (state.version() - begun
                                > checkpointsNotBegun * state.definition().checkpointInterval()
                        || tail.bytesOf(state) > tailBytes);
    }

    private long tailBytesFor(TableState state, long inlineBytes) {
        boolean isSmall = state.isCheckpointDue()
                && inlineBytes * state.definition().checkpointInterval() <= TAIL_BYTES_FOR_LARGE_COMMITS / 2;
        return isSmall ? maxTailBytes.getAsLong() : tailBytesForLargeCommits();
    }

    private long tailBytesForLargeCommits() {
        return Math.min(TAIL_BYTES_FOR_LARGE_COMMITS, maxTailBytes.getAsLong());
    }

    /** Does the oldest piece of work that is due. Returns whether there was one. */
    public boolean runDue() {
        if (!isDue(table.head().peek())) {
            return skipped.writeOldest();
        }
        skipped.beginOldest();
        LockWaits.await(working, ACTIVITY);
        return stepAndUnlock(this::isDue);
    }

    /** Slows a committer of {@code inlineBytes} down, by having it do or await the checkpoints that have fallen behind. */
    public void relieve(long inlineBytes) {
        Predicate<TableState> needed = state -> isNearlyBehind(state, inlineBytes);
        Platform platform = storage.platform();
        long sinceNanos = platform.nanoTime();
        // Whoever is at work holds the lock until some roots are written, and the tail shrinks before that.
        while (needed.test(table.head().peek())) {
            try (Trace.Span unused = Trace.enter(Phase.CHECKPOINT)) {
                if (working.tryLock()) {
                    stepForCommit(needed);
                    sinceNanos = platform.nanoTime();
                } else {
                    LockWaits.requirePatience(platform.nanoTime() - sinceNanos, ACTIVITY);
                    platform.sleep(POLL);
                }
            }
        }
    }

    /** This machine's disk is not the commit's fault. As with trouble with the store, a coordinator that asked takes over. */
    private void stepForCommit(Predicate<TableState> needed) {
        try {
            stepAndUnlock(needed);
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.SPILL_CAP_EXCEEDED) {
                throw e;
            }
            throw new StoreException(
                    "The sequencer cannot write the checkpoints that commits wait for. Try another coordinator. "
                            + e.detail(),
                    e);
        }
    }

    /** Writes a checkpoint of the newest version, and returns that version. */
    public long checkpointNow() {
        working.lock();
        try {
            long askedSlot = -1;
            boolean hasOlderWork = !pipeline.isIdle();
            for (int attempt = 0; attempt < ATTEMPTS; ) {
                TableState state = table.head().current();
                askedSlot = askedSlot < 0 ? state.slot() : askedSlot;
                RootName root = Roots.newestOf(state);
                if (!table.head().leads(state)) {
                    throw new NotSequencerException();
                } else if (state.isCheckpointDue() && root != null && root.slot() > askedSlot) {
                    // On a busy table, another is always due.
                    return root.version();
                } else if (hasOlderWork && !pipeline.isIdle()) {
                    hasOlderWork = false;
                    finishOlderWork();
                } else if (state.upkeep().hasDiverged() || state.isCheckpointDue() || !pipeline.isIdle()) {
                    step(state);
                } else if (pipeline.write(state)) {
                    return state.version();
                } else {
                    attempt++;
                }
            }
            throw LedgerlineException.busy("Other work kept changing the runs of " + table.name() + ". Try again.");
        } finally {
            working.unlock();
        }
    }

    /**
     * Writes a checkpoint of the newest version with its stored runs replaced, and returns that version. No other
     * checkpoint is written meanwhile, so no earlier one names the replacements.
     */
    public long checkpointWith(Function<TableState, List<Relayout>> replacements) {
        working.lock();
        try {
            pipeline.drain();
            TableState state = table.current();
            if (!table.head().leads(state)) {
                throw new NotSequencerException();
            } else if (state.upkeep().hasDiverged() || !pipeline.write(state, replacements.apply(state))) {
                throw LedgerlineException.busy(
                        "Other work changed the runs of " + table.name() + " meanwhile. Try again.");
            }
            skipped.passedOverBy(state);
            return state.version();
        } finally {
            working.unlock();
        }
    }

    /** It may have failed long ago, which says nothing about the store now. What it lacks is then due again. */
    private void finishOlderWork() {
        try {
            pipeline.writeDue();
        } catch (StoreException e) {
            LOG.warn("A checkpoint of {} failed, and is begun again: {}", table.name(), e.detail());
        }
    }

    /** Writes a checkpoint if the root that the log names as the newest has been deleted or damaged. */
    public void replaceLostRoot() {
        TableState state = table.head().peek();
        RootName root = Roots.newestOf(state);
        if (root == null || !state.exists() || !table.head().leads(state)) {
            return;
        }
        try {
            table.roots().readStored(root);
        } catch (CorruptException e) {
            LOG.warn("{} Writing a checkpoint of {}.", e.detail(), table.name());
            checkpointNow();
        }
    }

    private boolean stepAndUnlock(Predicate<TableState> needed) {
        try {
            TableState state = table.head().peek();
            if (!needed.test(state)) {
                return false;
            }
            step(state);
            return true;
        } finally {
            working.unlock();
        }
    }

    private void step(TableState head) {
        if (!pipeline.isIdle()) {
            // If that fails, the next step starts again from the newest root.
            pipeline.writeDue();
        } else if (head.upkeep().hasDiverged()) {
            repair();
        } else if (!head.isCheckpointDue() && hasTooManySlots(head)) {
            pipeline.write(head);
        } else if (!head.isCheckpointDue()) {
            // A fold that landed after a due version would take that checkpoint's inputs away.
            Adoption.submit(
                    table,
                    List.of(Relayout.foldingTail(storage, head, head.slot())),
                    draft -> !draft.isCheckpointDue());
        } else if (hasFoldedDueVersion(head) || !pipeline.writeDue()) {
            // Commits need only a later root.
            TableState newest = table.head().peek();
            if (pipeline.write(newest)) {
                skipped.passedOverBy(newest);
            }
        }
    }

    /** As a predecessor leaves it on a busy table, for many versions. Their folds would be made again, and not fit. */
    private static boolean hasFoldedDueVersion(TableState head) {
        List<Receipt> unfolded = head.layout().receipts();
        return unfolded.isEmpty() || unfolded.get(0).version() > head.nextCheckpoint();
    }

    /** Makes this process's way around damage everyone's, and writes a root that does not need the damaged object. */
    private void repair() {
        AtomicBoolean outdated = new AtomicBoolean();
        table.sequencer().submit(draft -> {
            Upkeep upkeep = draft.upkeep();
            Long divergedSlot = upkeep.divergedSlot();
            // A layout that branched off below the floor may name what cleanup is deleting.
            outdated.set(divergedSlot != null && divergedSlot < upkeep.cleanup().floorSlot());
            return divergedSlot == null || outdated.get()
                    ? List.of()
                    : List.of(new Entry.Repaired(draft.layout(), upkeep.damaged()));
        });
        if (outdated.get()) {
            // The cleaner may have crashed after its announcement, and replays go by the floor.
            table.log().raiseFloor(table.head().peek().upkeep().cleanup().floorSlot());
            table.head().reload();
            throw LedgerlineException.busy("Cleanup overtook the repair of " + table.name() + ". Try again.");
        }
        LOG.info("Repaired {}", table.name());
        pipeline.write(table.head().peek());
    }
}
