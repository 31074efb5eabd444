package dev.ledgerline.core.upkeep.cleanup;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.log.Cleanup;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.log.state.Upkeep;
import dev.ledgerline.core.proof.Callers;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes what no retained version needs, under {@code _ledgerline/} only. One thread at a time.
 *
 * <p>Clocks only choose what to give up. What makes deleting safe is the order: announce in the log, which stops the
 * sequencer from accepting anything that relies on it; raise the floor, which tells followers not to trust an absent
 * slot below it; only then delete. A cleaner that is paused for any time deletes nothing that has not been given up.
 */
public final class Cleaner {
    private static final Logger LOG = LoggerFactory.getLogger(Cleaner.class);
    /** A job that takes longer than this has to start again. */
    private static final Duration LONGEST_JOB = Duration.ofHours(1);

    private static final int THINNING = 10;
    private static final int LATER_ROOTS = 2;

    private final TableLog table;
    private long horizonSlot;
    private long sampledSlot;
    private long sampledNanos;
    private long sweptSlot;
    private long witnessedVersion;

    public Cleaner(TableLog table) {
        this.table = table;
    }

    /** How often {@link #run} is worth calling. */
    public static Duration period(TableDefinition table) {
        return Duration.ofMillis(Math.max(1000, Math.min(table.retention().toMillis() / 8, 600_000)));
    }

    /** About when the floor can next rise, if nothing more is committed. It searches the log if there are roots to spare. */
    public static OptionalLong dueMillis(TableLog table, TableState state) {
        if (state.upkeep().checkpointVersion() == 0) {
            return OptionalLong.empty();
        }
        TableDefinition definition = state.definition();
        long nextRoot =
                table.versions().kept(state).upkeep().cleanup().floorVersion() + definition.checkpointInterval();
        if (nextRoot + definition.checkpointInterval() > state.upkeep().oldestTaggedVersion()) {
            return OptionalLong.empty();
        }
        return table.roots()
                .newestFirst()
                .skip(LATER_ROOTS)
                .limit(1)
                .filter(spare -> spare.slot() > state.firstSlot() && spare.version() < state.version())
                .mapToLong(spare -> timeOf(Math.min(nextRoot, spare.version()) + 1, table, state))
                .map(millis ->
                        millis + definition.retention().plus(period(definition)).toMillis())
                .findAny();
    }

    private static long timeOf(long version, TableLog table, TableState state) {
        AtomicLong millis = new AtomicLong();
        table.versions().forEach(state, version - 1, version, commit -> millis.set(commit.timeMillis()));
        return millis.get();
    }

    public void run() {
        TableState state = table.head().current();
        if (!table.head().leads(state) || !state.exists() || state.upkeep().hasDiverged()) {
            return;
        }
        sampleHorizon(state);
        Entry.Fence term = Objects.requireNonNull(state.sequencer());
        Callers.keepOnly(table.storage(), term);
        table.head().liveness().tend(term);
        if (state.version() > witnessedVersion) {
            table.versions().witnesses().add(state);
            witnessedVersion = state.version();
        }
        Cleanup before = state.upkeep().cleanup();
        FloorCheck check = new FloorCheck(table, state);
        Optional<RootName> floor = expiredRoots(state)
                .takeWhile(root ->
                        root.slot() > before.floorSlot() && root.slot() <= Format2Holds.highestFloor(table, state))
                .filter(check::isSound)
                .findFirst();
        Cleanup wanted = new Cleanup(
                horizonSlot,
                floor.map(RootName::slot).orElse(before.floorSlot()),
                floor.map(RootName::version).orElse(before.floorVersion()),
                before.thinnedVersion());
        if (wanted.floorSlot() > before.floorSlot()) {
            table.sequencer().submit(draft -> announce(draft, state, wanted));
        }
        Cleanup after = table.head().current().upkeep().cleanup();
        if (after.floorSlot() > sweptSlot) {
            IoClass.UPKEEP.run(new Sweep(table, after.floorSlot())::run);
            sweptSlot = after.floorSlot();
            IoClass.UPKEEP.run(() -> new ManifestFolders(table.dataFiles())
                    .deleteExpired(table.clock().earliestMillis()));
            LOG.debug("Cleaned {} up to version {}", table.name(), after.floorVersion());
        }
    }

    private void sampleHorizon(TableState state) {
        long nowNanos = table.storage().platform().nanoTime();
        if (sampledSlot == 0 || nowNanos - sampledNanos >= LONGEST_JOB.toNanos()) {
            horizonSlot = sampledSlot;
            sampledSlot = state.slot();
            sampledNanos = nowNanos;
        }
    }

    /** Gives up {@code wanted}, unless something that happened since {@code seen} needs it. */
    private static List<Entry> announce(TableState draft, TableState seen, Cleanup wanted) {
        Upkeep upkeep = draft.upkeep();
        if (upkeep.hasDiverged()
                || !upkeep.cleanup().equals(seen.upkeep().cleanup())
                || upkeep.repairedSlot() != seen.upkeep().repairedSlot()
                || !draft.definition().retention().equals(seen.definition().retention())
                || draft.oldestHeldVersion() <= wanted.floorVersion()) {
            return List.of();
        }
        long horizon = draft.merges().stream()
                .mapToLong(merge -> merge.id().bornSlot())
                .reduce(wanted.horizonSlot(), Math::min);
        return List.of(new Entry.CleanupAnnounced(new Cleanup(
                Math.max(horizon, upkeep.cleanup().horizonSlot()),
                wanted.floorSlot(),
                wanted.floorVersion(),
                wanted.thinnedVersion())));
    }

    /** The roots from which every version that is still needed can be replayed, newest first. */
    private Stream<RootName> expiredRoots(TableState state) {
        long needed = Math.min(table.versions().oldestRetained(state), state.oldestHeldVersion());
        // A repair may name objects that roots before it had let go of.
        long earliestSlot = Math.max(state.firstSlot() + 1, state.upkeep().repairedSlot());
        Optional<RootName> spared = table.roots()
                .newestFirst()
                .filter(this::isReadable)
                .skip(LATER_ROOTS - 1)
                .findFirst();
        if (needed == 0 || spared.isEmpty()) {
            return Stream.empty();
        }
        return table.roots()
                .atOrBefore(state.createdSlot(), needed - 1)
                .takeWhile(root -> root.slot() >= earliestSlot)
                .filter(root -> root.slot() < spared.get().slot() && !mayBeThinned(root, state) && isReadable(root))
                .filter(root -> !mayBeAtVoidSlot(root, state) && wasWrittenBy(needed, root, state));
    }

    /** A backup of any time since {@code version} was made must have the root, or a later one, to start from. */
    private boolean wasWrittenBy(long version, RootName root, TableState state) {
        AtomicBoolean written = new AtomicBoolean();
        long last = table.versions().slotOf(state, version).number();
        table.log().readOnce(root.slot() + 1, last).forEachWhile(slot -> {
            written.set(slot.entries().stream()
                    .anyMatch(entry -> entry instanceof Entry.Checkpointed logged && logged.slot() >= root.slot()));
            return !written.get();
        });
        return written.get();
    }

    /** Searches of the log start at the floor, and would not see the fence below it that makes it void. */
    private boolean mayBeAtVoidSlot(RootName root, TableState state) {
        try {
            return table.log().isVoid(table.log().require(root.slot()), state.firstSlot());
        } catch (CorruptException e) {
            return true;
        }
    }

    private boolean isReadable(RootName root) {
        try {
            table.roots().readStored(root);
            return true;
        } catch (CorruptException e) {
            return false;
        }
    }

    /** Release 0.1 deleted nine in ten of the older roots, and one of its cleaners may still be at it. */
    private static boolean mayBeThinned(RootName root, TableState state) {
        long interval = state.definition().checkpointInterval();
        return root.version() < state.upkeep().cleanup().thinnedVersion()
                && root.version() % interval == 0
                && root.version() % (interval * THINNING) != 0;
    }
}
