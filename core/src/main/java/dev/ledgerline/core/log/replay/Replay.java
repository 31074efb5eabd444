package dev.ledgerline.core.log.replay;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotReader;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Rewrite;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Transitions;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.CorruptException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the log from a known state. Not thread-safe.
 *
 * <p>The log's own rewrites keep the tail short. A replay that passes them over folds and compacts for itself, into
 * objects that nothing names yet, so its memory is bounded however long the log is. So does one that follows a sequencer
 * with more memory, and meets a longer tail than it can hold.
 */
public final class Replay {
    /** Well above anything that a sequencer lets the tail grow to between two checkpoints. */
    private static final long MAX_TAIL_BYTES = 16 << 20;

    private static final int MAX_PRIVATE_RUNS = 128;

    private final Storage storage;
    private final Log log;
    private final Transitions transitions;

    /** Somewhat more than this process lets the tail grow to as the sequencer. */
    private final long affordableTailBytes;

    private TableState state;
    private @Nullable Slot unsynced;

    public Replay(Storage storage, Log log, Transitions transitions, TableState start) {
        this.storage = storage;
        this.log = log;
        this.transitions = transitions;
        this.affordableTailBytes = storage.resources().memory().totalBytes() / 5;
        this.state = start;
    }

    /** Applies every slot there is, and makes sure that no power cut can take the last one back. */
    public TableState toEnd() {
        log.listing().readToEnd(state.slot() + 1, this::applyUnsynced);
        return durable();
    }

    /** Like {@link #toEnd}, but returns null if that is {@code slots} or more away. The replay can then go on. */
    public @Nullable TableState toEndWithin(int slots) {
        return log.listing().readToEndWithin(slots, state.slot() + 1, this::applyUnsynced) ? durable() : null;
    }

    /** The first fence of format 3 ends what earlier formats wrote, whatever they had in flight. */
    private void applyUnsynced(Slot slot) {
        if (state.stamp() != null && slot.stamp() == null) {
            return;
        }
        if (slot.number() != state.slot() + 1) {
            throw CorruptException.missing(log.nameOf(state.slot() + 1));
        }
        apply(slot, Long.MAX_VALUE);
        unsynced = slot;
    }

    private TableState durable() {
        if (unsynced != null) {
            log.makeDurable(unsynced);
        }
        return state;
    }

    /** Applies a slot that is known to be durable, unless it is not the next. */
    public boolean tryNext(Slot slot) {
        boolean isNext = slot.number() == state.slot() + 1;
        if (isNext) {
            apply(slot, Long.MAX_VALUE);
        }
        return isNext;
    }

    public TableState state() {
        return state;
    }

    /** Stops at {@code version} of the table of {@code head}, which has that version or a later one. */
    public TableState toVersion(TableState head, long version) {
        return toVersion(head, version, slotsUpTo(head));
    }

    /** @param slots those after this replay's state */
    TableState toVersion(TableState head, long version, SlotReader slots) {
        return readUntil(slots, isAt(head, version), slot -> apply(slot, lastVersionIn(slot, head, version)));
    }

    /** Like {@link #toVersion}, but folds nothing, and stops short of the version where the tail grows too long to hold. */
    TableState unfoldedTowards(TableState head, long version) {
        return readUntil(
                slotsUpTo(head),
                isAt(head, version).or(at -> at.layout().tailBytes() > affordableTailBytes),
                slot -> step(slot, lastVersionIn(slot, head, version)));
    }

    /** A late fence in the freed slot of the creation would leave the table that was dropped before it. */
    private static Predicate<TableState> isAt(TableState head, long version) {
        return at ->
                at.slot() >= head.createdSlot() && at.createdSlot() == head.createdSlot() && at.version() >= version;
    }

    private static long lastVersionIn(Slot slot, TableState head, long version) {
        return slot.number() > head.createdSlot() ? version : Long.MAX_VALUE;
    }

    /** Folds nothing, so the state grows until it is {@code enough} or has the version of {@code head}. */
    TableState unfoldedUntil(TableState head, Predicate<TableState> enough) {
        return readUntil(
                slotsUpTo(head), enough.or(at -> at.version() >= head.version()), slot -> step(slot, head.version()));
    }

    private SlotReader slotsUpTo(TableState head) {
        return log.readOnce(state.slot() + 1, head.slot());
    }

    private TableState readUntil(SlotReader slots, Predicate<TableState> arrived, Consumer<Slot> step) {
        if (!arrived.test(state)) {
            slots.forEachWhile(slot -> {
                step.accept(slot);
                return !arrived.test(state);
            });
        }
        if (!arrived.test(state)) {
            throw CorruptException.missing(log.nameOf(state.slot() + 1));
        }
        return state;
    }

    /** A slot is void only if it was in flight at the fence. Otherwise that fence has the place of a slot that was lost. */
    private void step(Slot slot, long lastVersion) {
        if (!slot.isFence() && !state.isSequencedBy(slot.term()) && !log.isVoid(slot, 0)) {
            throw new CorruptException(
                    log.nameOf(slot.lastConfirmed()), "slot " + slot.number() + " was written after other contents");
        }
        TableState next = transitions.apply(state, slot, lastVersion);
        if (next.termOrdinal() > state.termOrdinal()) {
            log.listing().requireNoConfirmedSlotBehind(slot);
        }
        state = next;
    }

    private void apply(Slot slot, long lastVersion) {
        step(slot, lastVersion);
        if (state.layout().tailBytes() > affordableTailBytes) {
            state = state.withUpkeep(state.upkeep().divergedAt(state.slot() - 1));
        }
        if (!state.upkeep().hasDiverged()) {
            return;
        }
        // The state that this replay began with stays in memory beside it, with a tail of its own.
        if (state.layout().tailBytes() > Math.min(MAX_TAIL_BYTES, affordableTailBytes / 4)) {
            state = Relayout.foldingTail(storage, state, state.slot()).applyTo(state, storage);
        }
        if (state.files().storedRuns() > MAX_PRIVATE_RUNS) {
            for (List<LiveRun> inputs : CompactionPolicy.forFiles(state.files(), id -> true)) {
                Rewrite merged = Rewrite.merging(storage, inputs, state.slot(), Cores.Priority.BULK);
                state = Relayout.ofFiles(state.slot(), merged).applyTo(state, storage);
            }
        }
    }
}
