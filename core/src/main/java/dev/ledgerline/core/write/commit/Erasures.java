package dev.ledgerline.core.write.commit;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.Cleanup;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.ForgottenPaths;
import dev.ledgerline.core.log.RecordKind;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.sequence.Proposal;
import dev.ledgerline.core.sequence.TableLog;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The sequencer's side of an erasure. Each step may be asked for twice, and by several erasures at once. Thread-safe. */
public record Erasures(TableLog table, String tableId) {

    /** Refuses an erasure, naming the tags, if one keeps a version before {@code version}. */
    public static void requireNoTagBefore(long version, TableState state) {
        List<String> tags = state.upkeep().tags().entrySet().stream()
                .filter(tag -> tag.getValue() < version)
                .map(tag -> tag.getKey() + " (version " + tag.getValue() + ")")
                .sorted()
                .toList();
        if (!tags.isEmpty()) {
            throw LedgerlineException.conflict(
                    "An erasure gives up all earlier versions, and %s: %s. Drop %s with `ledgerline tag TABLE NAME --drop`, and erase again."
                            .formatted(
                                    tags.size() == 1 ? "a tag holds one" : "tags hold some",
                                    String.join(", ", tags),
                                    tags.size() == 1 ? "it" : "them"),
                    state.version());
        }
    }

    /** Gives up all versions but the newest, and returns that. They can be read until {@link #expire}. */
    public long giveUpEarlier() {
        AtomicLong version = new AtomicLong();
        submit(draft -> {
            requireNoTagBefore(Long.MAX_VALUE, draft);
            version.set(draft.version());
            return List.of(
                    new Entry.FeaturesRequired(draft.features().withErasures()), new Entry.Erased(draft.version()));
        });
        return version.get();
    }

    /** Ends the versions before this one, unless one is held. Returns the slot that does so. */
    public OptionalLong expire(long version) {
        AtomicLong slot = new AtomicLong();
        return attempt(draft -> {
                    slot.set(draft.slot());
                    return draft.oldestHeldVersion() < version
                            ? null
                            : List.of(
                                    new Entry.Claimed(List.of(), draft.layout().claims(), version));
                })
                ? OptionalLong.of(slot.get())
                : OptionalLong.empty();
    }

    /**
     * Puts concealed claims in the place of others, and widens the forgotten paths to all. Returns false if a claim has
     * changed meanwhile.
     */
    public boolean conceal(List<RunId> replaced, List<Claim> concealed) {
        return attempt(draft -> {
            List<Claim> claims = new ArrayList<>(draft.layout().claims());
            claims.removeIf(claim -> replaced.contains(claim.ref().id()));
            if (claims.size() + replaced.size() != draft.layout().claims().size()
                    || !concealed.stream()
                            .allMatch(claim ->
                                    TableLog.isFresh(draft, claim.ref().id().bornSlot()))) {
                return null;
            }
            concealed.forEach(claim -> claims.add(
                    new Claim(claim.ref(), claim.status(), claim.madeMillis(), claim.heldUntilMillis(), draft.slot())));
            Entry claimed = new Entry.Claimed(List.of(), claims, 0);
            ForgottenPaths forgotten = draft.layout().forgottenPaths();
            return forgotten == null
                    ? List.of(claimed)
                    : List.of(claimed, new Entry.TombstonesForgotten(List.of(), ForgottenPaths.any(forgotten.slot())));
        });
    }

    /** Returns false if compaction has taken that run of keys meanwhile. */
    public boolean replaceKeys(RunId replaced, DatedRun keys) {
        return attempt(draft -> DatedRun.ids(draft.layout().keys()).contains(replaced)
                        && TableLog.isFresh(draft, keys.id().bornSlot())
                        && !draft.upkeep().hasDiverged()
                ? List.of(new Entry.RecordsRewritten(RecordKind.KEYS, List.of(replaced), List.of(keys)))
                : null);
    }

    /** Keeps the objects of jobs that began before {@code slot} out of the log. Returns false while such a merge is open. */
    public boolean raiseHorizon(long slot) {
        return attempt(draft -> {
            Cleanup before = draft.upkeep().cleanup();
            return draft.merges().stream().anyMatch(merge -> merge.id().bornSlot() < slot)
                    ? null
                    : List.of(new Entry.CleanupAnnounced(new Cleanup(
                            Math.max(slot, before.horizonSlot()),
                            before.floorSlot(),
                            before.floorVersion(),
                            before.thinnedVersion())));
        });
    }

    /** Gives up the log before a root that has been read back. Returns false while a version up to the root's is held. */
    public boolean raiseFloor(long slot, long version) {
        return attempt(draft -> {
            Cleanup before = draft.upkeep().cleanup();
            if (before.floorSlot() >= slot) {
                return List.of();
            } else if (draft.upkeep().hasDiverged() || draft.upkeep().repairedSlot() > slot) {
                throw LedgerlineException.conflict(
                        "The table was repaired during the erasure. Erase again.", draft.version());
            }
            return Math.min(draft.version(), draft.oldestHeldVersion()) <= version
                    ? null
                    : List.of(new Entry.CleanupAnnounced(
                            new Cleanup(before.horizonSlot(), slot, version, before.thinnedVersion())));
        });
    }

    /** Returns false if {@code decision} gives null. */
    private boolean attempt(Function<TableState, @Nullable List<Entry>> decision) {
        AtomicBoolean isTaken = new AtomicBoolean();
        submit(draft -> {
            List<Entry> entries = decision.apply(draft);
            isTaken.set(entries != null);
            return entries == null ? List.of() : entries;
        });
        return isTaken.get();
    }

    private void submit(Proposal proposal) {
        table.sequencer().submit(draft -> {
            table.requireSame(draft, tableId);
            return proposal.decide(draft);
        });
    }
}
