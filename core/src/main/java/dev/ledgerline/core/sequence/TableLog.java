package dev.ledgerline.core.sequence;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Position;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.replay.History;
import dev.ledgerline.core.log.replay.Roots;
import dev.ledgerline.core.log.replay.StoreDates;
import dev.ledgerline.core.log.replay.Versions;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.proof.SetBackCheck;
import dev.ledgerline.core.store.RetentionClock;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.tenure.Tenures;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts that read and write one table's log, wired together.
 *
 * @param dataFiles the table's folder
 * @param term the one term that work on this log may write in; null for background work, which any term of this process will do for
 * @param pin null for background work, which serves whichever table the log holds
 */
public record TableLog(
        String name,
        Storage storage,
        Store dataFiles,
        Log log,
        Roots roots,
        History history,
        Versions versions,
        Head head,
        Leadership leadership,
        Takeover takeover,
        @Nullable Sequencer term,
        @Nullable TablePin pin) {
    /** One serves all tables of a store. */
    public static RetentionClock newClock(Store root, Resources resources) {
        return new RetentionClock(root, Catalog.FOLDER, resources.clock());
    }

    public static TableLog open(Store root, Binding binding, Resources resources) {
        return open(root, binding, resources, newClock(root, resources), new Tenures(root, resources));
    }

    public static TableLog open(
            Store root, Binding binding, Resources resources, RetentionClock clock, Tenures tenures) {
        Storage storage = Storage.in(binding.placement().logFolder(root), resources);
        Log log = new Log(storage, binding);
        Roots roots = new Roots(storage, log);
        History history = new History(storage, log, roots);
        Leadership leadership = new Leadership();
        Versions versions = new Versions(log, roots, new StoreDates(storage.store(), clock), clock);
        SetBackCheck setBack = new SetBackCheck(storage, binding.placement().folder(root), versions.witnesses());
        Head head = new Head(storage, log, history, leadership, setBack, tenures);
        return new TableLog(
                binding.name(),
                storage,
                binding.placement().folder(root),
                log,
                roots,
                history,
                versions,
                head,
                leadership,
                new Takeover(storage, log, head, leadership),
                null,
                null);
    }

    public Binding binding() {
        return log.binding();
    }

    /** The same log as one request sees it. */
    public TableLog pinned(TablePin to) {
        return new TableLog(
                name, storage, dataFiles, log, roots, history, versions, head, leadership, takeover, term, to);
    }

    /** The same log, whose writes are refused once that term has ended, even if this process leads again by then. */
    public TableLog inTerm(Sequencer sequencer) {
        return new TableLog(
                name, storage, dataFiles, log, roots, history, versions, head, leadership, takeover, sequencer, pin);
    }

    public Sequencer sequencer() {
        Sequencer sequencer = term == null ? leadership.sequencer() : term;
        if (sequencer == null) {
            throw new NotSequencerException();
        }
        return sequencer;
    }

    /** The newest state of the table, which must exist. */
    public TableState current() {
        return ahead(Function.identity());
    }

    /** Runs {@code work} on the newest state, which it may meet {@linkplain Head#ahead before that is proven}. */
    public <T> T ahead(Function<TableState, T> work) {
        record Result<T>(TableState state, @Nullable Supplier<T> value) {}
        Position stated = pin == null ? null : pin.stated();
        Function<TableState, Result<T>> pinned = state -> {
            String id = served(state).requireTable(name).id();
            if (pin != null) {
                pin.check(id);
            }
            if (!positions().isIn(state, stated)) {
                return new Result<>(state, null);
            }
            T value = work.apply(state);
            return new Result<>(state, () -> value);
        };
        Long arrivedNanos = pin == null ? null : pin.readArrivedNanos();
        Result<T> result = arrivedNanos == null ? head.ahead(pinned) : head.aheadSince(arrivedNanos, pinned);
        if (result.value() == null) {
            positions().require(stated);
            return ahead(work);
        }
        if (pin != null) {
            pin.require(result.state().id());
            pin.noteReached(positions().of(result.state()));
        }
        return result.value().get();
    }

    /** The highest version that this process or its local disk knows of, whatever has become of the log. Reads nothing. */
    public long highestVersionSeen() {
        return Math.max(head.peek().version(), head.check().localMilestone().missedVersion());
    }

    public Positions positions() {
        return new Positions(name, binding().placement().incarnation(), head);
    }

    /** {@code newest}, unless the log has been sealed or is gone. For whoever is about to answer from it. */
    public TableState served(TableState newest) {
        binding().yieldToRename(newest.naming().departure());
        binding().yieldTo(newest.successor());
        if (newest.identity() == null && binding().hasHeldATable()) {
            binding().requireInForce();
            throw new LedgerlineException(
                    ErrorCode.CORRUPT,
                    ("The log of the table %s is gone from %s. Put it back, replace the table with"
                                    + " `ledgerline recover --replace`, or drop it to free its name.")
                            .formatted(name, storage.store().location()));
        }
        return newest;
    }

    /** Refuses a write that was meant for a table that has been dropped. */
    public void requireSame(TableState draft, String tableId) {
        if (!draft.exists() || !draft.id().equals(tableId)) {
            throw LedgerlineException.notFound("The table " + name + " was dropped. Nothing was written.");
        }
    }

    /** The state at {@code version}, whether or not retention has expired it. */
    public TableState at(TableState newest, long version) {
        return at(newest, version, Function.identity());
    }

    /** Runs {@code work} on that state, whose memory stays counted meanwhile. */
    public <T> T at(TableState newest, long version, Function<TableState, T> work) {
        versions.requireKept(newest, version);
        return version == newest.version() ? work.apply(newest) : history.at(newest, version, work);
    }

    /** For the start and the end of whatever the table keeps for a time. It may ask the store. */
    public RetentionClock clock() {
        return versions.clock();
    }

    public long nowMillis() {
        return storage.resources().clock().nowMillis();
    }

    /**
     * Whether the objects of a job that began at {@code bornSlot} can still enter the log. If not, they may be gone.
     */
    public static boolean isFresh(TableState state, long bornSlot) {
        return bornSlot
                >= Math.max(state.createdSlot(), state.upkeep().cleanup().horizonSlot());
    }

    /** Refuses what a job wrote if cleanup may have deleted it since, or if it was written for a dropped table. */
    public static void requireFresh(TableState draft, long bornSlot) {
        if (!isFresh(draft, bornSlot)) {
            throw LedgerlineException.busy("This work began before the table's last cleanup or creation, so its files "
                    + "cannot be used. Nothing was written. Send the actions again.");
        }
    }
}
