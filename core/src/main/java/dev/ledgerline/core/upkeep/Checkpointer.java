package dev.ledgerline.core.upkeep;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.platform.Phase;
import dev.ledgerline.core.platform.Trace;
import dev.ledgerline.core.replay.Relayout;
import dev.ledgerline.core.replay.RootName;
import dev.ledgerline.core.replay.Roots;
import dev.ledgerline.core.sequence.NotSequencerException;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sequence.Turns;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.state.Upkeep;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
    private static final int MOST_AT_ONCE = 4;
    private static final int ATTEMPTS = 3;

    private final TableLog table;
    private final Storage storage;
    private final LongSupplier maxTailBytes;
    private final Previews previews;
    private final Lock working;

    /** Guarded by {@link #working}. */
    private @Nullable TableState lastRoot;

    /** @param maxTailBytes past which commits wait; the tail is folded at half of that, checkpoint or not */
    public Checkpointer(TableLog table, LongSupplier maxTailBytes, Previews previews) {
        this.previews = previews;
        this.table = table;
        this.storage = table.storage();
        this.maxTailBytes = maxTailBytes;
        this.working = storage.platform().newLock();
    }

    /** Whether {@link #runDue} has anything to do. */
    public boolean isDue(TableState state) {
        return table.head().leads(state)
                && (state.upkeep().hasDiverged()
                        || state.isCheckpointDue()
                        || state.layout().tailBytes() > maxTailBytes.getAsLong() / 2);
    }

    /** Whether commits must wait for checkpoints. */
    public boolean isBehind(TableState state) {
        long behind = state.version() - state.upkeep().checkpointVersion();
        return state.exists()
                && (behind > (long) MAX_CHECKPOINTS_BEHIND * state.definition().checkpointInterval()
                        || state.layout().tailBytes() > maxTailBytes.getAsLong());
    }

    /** Does the oldest piece of work that is due. Returns whether there was one. */
    public boolean runDue() {
        return stepIf(this::isDue);
    }

    /** Slows a committer down, by having it do or await the checkpoints that have fallen behind. */
    public void relieve() {
        boolean stepped = isBehind(table.head().peek());
        while (stepped) {
            stepped = Trace.get(Phase.CHECKPOINT, () -> stepIf(state -> isBehind(state) && isDue(state)));
        }
    }

    /** Writes a checkpoint of the newest version, and returns that version. */
    public long checkpointNow() {
        working.lock();
        try {
            for (int attempt = 0; attempt < ATTEMPTS; ) {
                TableState state = table.head().current();
                if (!table.head().leads(state)) {
                    throw new NotSequencerException();
                } else if (state.upkeep().hasDiverged() || state.isCheckpointDue()) {
                    step(state);
                } else if (write(List.of(state))) {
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

    /** Writes a checkpoint if the root that the log names as the newest has been deleted. */
    public void replaceLostRoot() {
        TableState state = table.head().peek();
        RootName root = Roots.newestOf(state);
        if (root != null
                && state.exists()
                && table.head().leads(state)
                && !table.roots().exists(root)) {
            LOG.warn("The root {} of {} is missing. Writing a checkpoint.", root.objectName(), table.name());
            checkpointNow();
        }
    }

    private boolean stepIf(Predicate<TableState> needed) {
        if (!needed.test(table.head().peek())) {
            return false;
        }
        Turns.await(working, "writing a checkpoint");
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
        if (head.upkeep().hasDiverged()) {
            repair();
        } else if (!head.isCheckpointDue()) {
            // A fold that landed after a due version would take that checkpoint's inputs away.
            Adoption.submit(
                    table,
                    List.of(Relayout.foldingTail(storage, head, head.slot())),
                    sameTableAs(head).and(draft -> !draft.isCheckpointDue()));
        } else if (!write(dueStates(head))) {
            // A predecessor may have folded the due version's tail and crashed. A later version does as well.
            write(List.of(table.head().peek()));
        }
    }

    /** The states of the oldest versions that are due, as far as they can be replayed. */
    private List<TableState> dueStates(TableState head) {
        List<TableState> due = new ArrayList<>();
        TableState before = lastRoot;
        int interval = head.definition().checkpointInterval();
        try {
            for (long version = head.nextCheckpoint();
                    version <= head.version() && due.size() < MOST_AT_ONCE;
                    version += interval) {
                before = before == null
                        ? table.history().replayTo(head, version, Set.of())
                        : table.history().replayOnFrom(before, head, version);
                due.add(before);
            }
        } catch (CorruptException e) {
            LOG.warn("{} Passing over a checkpoint of {}.", e.detail(), table.name());
        }
        return due;
    }

    /**
     * Writes a root for each of {@code states}, which ascend. They share every wait for the store, so a busy table's
     * checkpoints keep up however slow that is. Returns false if the log did not take their runs.
     */
    private boolean write(List<TableState> states) {
        if (states.isEmpty() || states.stream().anyMatch(state -> state.upkeep().hasDiverged())) {
            return false;
        }
        List<Relayout> folds = fold(states);
        TableState[] roots = new TableState[states.size()];
        for (int i = 0; i < roots.length; i++) {
            TableState root = Relayout.applyAll(folds.subList(0, i + 1), states.get(i), storage);
            if (root == null) {
                return false;
            }
            roots[i] = root;
        }
        if (!previews.showDuring(folds, () -> Adoption.submit(table, folds, sameTableAs(states.get(0))))) {
            return false;
        }

        storage.resources()
                .cores()
                .forEachBlocking(roots.length, i -> roots[i] = table.roots().write(roots[i]));
        lastRoot = roots[roots.length - 1];
        table.sequencer()
                .submit(Proposal.upkeep(Stream.of(roots)
                        .<Entry>map(root -> new Entry.Checkpointed(root.version(), root.slot()))
                        .toList()));
        return true;
    }

    /** A fold names its keys only by their versions, which a later table of this name has too. */
    private static Predicate<TableState> sameTableAs(TableState state) {
        return draft -> draft.createdSlot() == state.createdSlot();
    }

    private List<Relayout> fold(List<TableState> states) {
        long bornSlot = table.head().peek().slot();
        Relayout[] folds = new Relayout[states.size()];
        storage.resources()
                .cores()
                .forEachBlocking(
                        folds.length,
                        i -> folds[i] = i == 0
                                ? Relayout.foldingTail(storage, states.get(i), bornSlot)
                                : Relayout.foldingTailSince(storage, states.get(i - 1), states.get(i), bornSlot));
        return List.of(folds);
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
        write(List.of(table.head().peek()));
    }
}
