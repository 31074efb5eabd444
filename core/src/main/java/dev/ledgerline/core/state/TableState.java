package dev.ledgerline.core.state;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.log.Cleanup;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.snapshot.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the log up to a slot says. Immutable. A checkpoint's root is one of these, stored.
 *
 * @param slot the last slot applied, or -1
 * @param sequencer null if none, or if it resigned
 * @param identity null if no table was ever created here
 * @param merges those that are open
 * @param epochs by streaming writer
 */
public record TableState(
        long slot,
        long version,
        long timeMillis,
        Entry.@Nullable Fence sequencer,
        @Nullable Identity identity,
        Layout layout,
        List<Entry.MergeOpened> merges,
        Map<String, Long> epochs,
        Upkeep upkeep) {
    public static final TableState BLANK =
            new TableState(-1, 0, 0, null, null, Layout.EMPTY, List.of(), Map.of(), Upkeep.NONE);

    public boolean exists() {
        return identity != null && !identity.dropped();
    }

    public String id() {
        return requireIdentity().id();
    }

    public TableDefinition definition() {
        return requireIdentity().definition();
    }

    public long createdSlot() {
        return identity == null ? 0 : identity.createdSlot();
    }

    /** The id of the table that the create or drop with this key was for, or null if there was none. */
    public @Nullable String tableOfKey(String key) {
        return identity == null ? null : identity.tableOfKey(key);
    }

    public Snapshot files() {
        return layout.files();
    }

    public String sequencerAddress() {
        return sequencer == null ? "" : sequencer.address();
    }

    public boolean isSequencedBy(long term) {
        return sequencer != null && sequencer.term() == term;
    }

    /** Whether the last slot can be of {@code term}, unless it is void. After a resignation, nothing tells. */
    public boolean mayEndWith(long term) {
        return sequencer == null || isSequencedBy(term);
    }

    /** This state, if the table exists in it. */
    public TableState requireTable(String name) {
        if (!exists()) {
            throw LedgerlineException.notFound("There is no table named " + name + ".");
        }
        return this;
    }

    /** The oldest slot of this table that cleanup has left. */
    public long firstSlot() {
        return Math.max(createdSlot(), upkeep.cleanup().floorSlot());
    }

    /** The oldest version that neither cleanup nor vacuum has taken. Retention may have expired later ones too. */
    public long oldestVersion() {
        Cleanup cleanup = upkeep.cleanup();
        // The floor's own version has lost its commit, if the root came some slots later.
        return Math.max(upkeep.vacuumedVersion(), cleanup.floorSlot() > createdSlot() ? cleanup.floorVersion() + 1 : 0);
    }

    /** The next version that gets a checkpoint. It is at most {@link #version} if one is due. */
    public long nextCheckpoint() {
        int interval = definition().checkpointInterval();
        return (upkeep.checkpointVersion() / interval + 1) * interval;
    }

    public boolean isCheckpointDue() {
        return exists() && nextCheckpoint() <= version;
    }

    public long removalRecords(long nowMillis) {
        Duration retention = definition().retention();
        return layout.removals().stream()
                .filter(run -> !run.hasExpired(retention, nowMillis))
                .mapToLong(DatedRun::count)
                .sum();
    }

    public Optional<Entry.MergeOpened> merge(RunId id) {
        return merges.stream().filter(merge -> merge.id().equals(id)).findAny();
    }

    public TableState withLayout(Layout next) {
        return new TableState(slot, version, timeMillis, sequencer, identity, next, merges, epochs, upkeep);
    }

    public TableState withUpkeep(Upkeep next) {
        return new TableState(slot, version, timeMillis, sequencer, identity, layout, merges, epochs, next);
    }

    /** This state at the start of the next slot. */
    public TableState inNextSlot() {
        return new TableState(slot + 1, version, timeMillis, sequencer, identity, layout, merges, epochs, upkeep);
    }

    /** This draft, to which nothing has been applied yet, as the state that it came from. */
    public TableState beforeThisSlot() {
        return new TableState(slot - 1, version, timeMillis, sequencer, identity, layout, merges, epochs, upkeep);
    }

    Identity requireIdentity() {
        return Objects.requireNonNull(identity);
    }

    TableState withSequencer(Entry.@Nullable Fence next) {
        return new TableState(slot, version, timeMillis, next, identity, layout, merges, epochs, upkeep);
    }

    TableState withIdentity(Identity next) {
        return new TableState(slot, version, timeMillis, sequencer, next, layout, merges, epochs, upkeep);
    }

    TableState withMerges(List<Entry.MergeOpened> next) {
        return new TableState(slot, version, timeMillis, sequencer, identity, layout, next, epochs, upkeep);
    }
}
