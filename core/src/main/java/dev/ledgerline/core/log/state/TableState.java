package dev.ledgerline.core.log.state;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.envelope.Versioned;
import dev.ledgerline.core.log.Cleanup;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.Features;
import dev.ledgerline.core.log.Layout;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotId;
import dev.ledgerline.core.log.VersionRange;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.tenure.Term;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the log up to a slot says. Immutable. A checkpoint's root is one of these, stored.
 *
 * @param features stored first, so that an unknown one is met before anything that it brought
 * @param slot the last slot applied, or -1
 * @param sequencer null if none, or if it resigned
 * @param identity null if no table was ever created here
 * @param merges those that are open
 * @param epochs by streaming writer
 */
public record TableState(
        @Tag("f") Features features,
        @Tag("s") long slot,
        @Tag("c") Chain chain,
        @Tag("v") long version,
        @Tag("t") long timeMillis,
        @Tag("q") Entry.@Nullable Fence sequencer,
        @Tag("i") @Nullable Identity identity,
        @Tag("l") Layout layout,
        @Tag("m") List<Entry.MergeOpened> merges,
        @Tag("e") Map<String, Entry.Epoch> epochs,
        @Tag("u") Upkeep upkeep)
        implements Versioned {
    private static final int KEPT_RECOVERIES = 256;

    public static final TableState BLANK = new TableState(
            Features.NONE, -1, Chain.UNBEGUN, 0, 0, null, null, Layout.EMPTY, List.of(), Map.of(), Upkeep.NONE);

    public boolean exists() {
        return identity != null && !identity.dropped();
    }

    public String id() {
        return requireIdentity().id();
    }

    public TableDefinition definition() {
        return requireIdentity().definition();
    }

    /** Whether a later version than this may have renamed, dropped or widened a column, or given a struct a field. */
    public boolean hasChangedColumnsSince(long earlier) {
        Origin origin = origin();
        long stated = Math.max(0, earlier);
        return stated < revisedVersion() || (origin != null && origin.mayHaveOtherColumns(stated));
    }

    /** The versions up to this one for which {@link #hasChangedColumnsSince} is false, or the earliest of them. */
    public List<VersionRange> versionsWithSameColumns() {
        Origin origin = Objects.requireNonNullElse(origin(), new Origin(0, List.of()));
        return revisedVersion() > 0
                ? List.of(new VersionRange(revisedVersion(), version))
                : Stream.concat(
                                origin.sameColumns().stream().limit(KEPT_RECOVERIES),
                                Stream.of(new VersionRange(origin.firstVersion(), version)))
                        .toList();
    }

    public @Nullable Origin origin() {
        return identity == null ? null : identity.origin();
    }

    public long revisedVersion() {
        long revised = requireIdentity().revisedVersion();
        // A recovery of format 3 did not note when its table's columns had changed.
        return revised == 0 && origin() == null && definition().revision() > 0 ? oldestVersion() : revised;
    }

    public long createdSlot() {
        return identity == null ? 0 : identity.createdSlot();
    }

    /** The id of the table that the create or drop with this key was for, or null if there was none. */
    public @Nullable String tableOfKey(String key) {
        return identity == null ? null : identity.tableOfKey(key);
    }

    /** The running digest of the log up to {@link #slot}. Together, the two name one history. */
    public long digest() {
        return chain.digest();
    }

    /** The ordinal of the last slot's term. */
    public long termOrdinal() {
        return chain.newest().ordinal();
    }

    /** Whether that very slot has led to this state. False too if it is many terms ago, or of format 1 or 2. */
    public boolean hasPassed(SlotId earlier) {
        Slot.Stamp stamp = earlier.stamp();
        return stamp != null && earlier.number() <= slot && chain.isOfTerm(earlier.number(), stamp.term());
    }

    /** The last slot's term, even if it has resigned. Null if that slot is of format 1 or 2. */
    public @Nullable Term lastTerm() {
        Slot.Stamp last = stamp();
        return last == null ? null : new Term(last.term(), chain.newest().tenure());
    }

    /** Whether the last slot's term has one. Release 0.4.0 then refuses the log, so it may hold all that format 5 has. */
    public boolean hasTenure() {
        return chain.newest().tenure() != null;
    }

    @Override
    public int format() {
        return Entry.Fence.formatOf(chain.newest().tenure());
    }

    /** Whether the last slot is a fence of format 3 or later. */
    public boolean endsWithFence() {
        return slot >= 0 && slot == chain.newest().firstSlot();
    }

    /** The digest as of an earlier slot, or empty if that is too many terms ago. */
    public OptionalLong digestAt(long earlierSlot) {
        return chain.digestAt(earlierSlot);
    }

    /** The stamp of the last slot, or null if that is of format 1 or 2. */
    public Slot.@Nullable Stamp stamp() {
        return chain.last();
    }

    /** The number of each streaming writer's last epoch. */
    public Map<String, Long> epochNumbers() {
        Map<String, Long> numbers = new TreeMap<>();
        epochs.forEach((app, epoch) -> numbers.put(app, epoch.number()));
        return numbers;
    }

    /** The catalog record in the log's seal, or null if it has none. */
    public @Nullable CatalogRecord successor() {
        return identity == null ? null : identity.successor();
    }

    public Naming naming() {
        return Objects.requireNonNullElse(identity == null ? null : identity.naming(), Naming.NONE);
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

    public Optional<Entry.Pinned> pin(String id) {
        return upkeep.pins().stream().filter(pin -> pin.id().equals(id)).findAny();
    }

    /** The oldest version that an open merge reads or a pin or tag keeps, whatever the retention. Otherwise the largest number. */
    public long oldestHeldVersion() {
        return LongStream.concat(
                        merges.stream().mapToLong(Entry.MergeOpened::readVersion),
                        upkeep.pins().stream().mapToLong(Entry.Pinned::version))
                .reduce(upkeep.oldestTaggedVersion(), Math::min);
    }

    public long taggedVersion(String tag) {
        return Optional.ofNullable(upkeep.tags().get(tag)).orElseThrow(() -> noSuchTag(tag));
    }

    public static LedgerlineException noSuchTag(String tag) {
        return LedgerlineException.notFound("The table has no tag " + tag + ". `ledgerline tag TABLE` lists them.");
    }

    public TableState withLayout(Layout next) {
        return new TableState(
                features, slot, chain, version, timeMillis, sequencer, identity, next, merges, epochs, upkeep);
    }

    public TableState withUpkeep(Upkeep next) {
        return new TableState(
                features, slot, chain, version, timeMillis, sequencer, identity, layout, merges, epochs, next);
    }

    /** This state at the start of the next slot, which has that stamp. */
    public TableState inNextSlot(Slot.@Nullable Stamp stamp) {
        return new TableState(
                features,
                slot + 1,
                chain.endingWith(stamp),
                version,
                timeMillis,
                sequencer,
                identity,
                layout,
                merges,
                epochs,
                upkeep);
    }

    /** This draft, to which nothing has been applied yet, as the state that it came from. */
    public TableState beforeThisSlot() {
        return new TableState(
                features, slot - 1, chain, version, timeMillis, sequencer, identity, layout, merges, epochs, upkeep);
    }

    Identity requireIdentity() {
        return Objects.requireNonNull(identity);
    }

    TableState withSequencer(Entry.@Nullable Fence next) {
        return new TableState(
                features, slot, chain, version, timeMillis, next, identity, layout, merges, epochs, upkeep);
    }

    TableState withChain(Chain next) {
        return new TableState(
                features, slot, next, version, timeMillis, sequencer, identity, layout, merges, epochs, upkeep);
    }

    TableState withFeatures(Features next) {
        return new TableState(
                next, slot, chain, version, timeMillis, sequencer, identity, layout, merges, epochs, upkeep);
    }

    TableState withIdentity(Identity next) {
        return new TableState(
                features, slot, chain, version, timeMillis, sequencer, next, layout, merges, epochs, upkeep);
    }

    TableState withMerges(List<Entry.MergeOpened> next) {
        return new TableState(
                features, slot, chain, version, timeMillis, sequencer, identity, layout, next, epochs, upkeep);
    }
}
