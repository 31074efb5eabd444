package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.ForgottenPaths;
import dev.ledgerline.core.log.replay.CompactionPolicy;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.RetentionClock;
import dev.ledgerline.core.write.commit.ClaimCopies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Remembers which files vacuum has lately deleted. Any of them may have been a new file under a dead name, whose commit
 * is yet to come. Of older ones the table keeps only {@link ForgottenPaths}. Thread-safe.
 *
 * @param repeatedWithin what held for deletes when this was made. A bucket's versioning may be turned on after they were sent
 */
record Tombstones(TableLog table, Router router, Duration repeatedWithin) {
    Tombstones(TableLog table, Router router) {
        this(table, router, table.dataFiles().deletesRepeatWithin());
    }

    /**
     * Comes after the last delete of {@code deleted} was answered, and before their claim is dropped.
     *
     * @param isShortOfRoom leaves it to a later call to merge tombstones
     */
    void add(MaskedRun deleted, RunId claim, boolean isShortOfRoom) {
        add(List.of(deleted), claim, null, heldUntilMillis(), isShortOfRoom);
    }

    /** Rounded up, since only tombstones that are held equally long are merged. Otherwise a hold would never end. */
    private @Nullable Long heldUntilMillis() {
        long periodMillis = Math.max(
                repeatedWithin.toMillis(),
                table.dataFiles().deletesRepeatWithin().toMillis());
        if (periodMillis == 0) {
            return null;
        }
        long stepMillis = periodMillis / 2;
        return ((table.clock().latestMillis() + periodMillis + RetentionClock.AGREEMENT_MILLIS) / stepMillis + 1)
                * stepMillis;
    }

    /** @param source the claim that holds the paths until then */
    private void add(
            List<MaskedRun> deleted,
            RunId source,
            @Nullable Claim replaced,
            @Nullable Long heldUntilMillis,
            boolean isShortOfRoom) {
        // The tombstone is born at this slot, so a writer who has seen a later one saw it after the deletes.
        TableState state = table.current();
        if (state.layout().claims().stream().noneMatch(claim -> claim.ref().id().equals(source))) {
            // Another claim has taken them in, and an erasure may have concealed that.
            return;
        }
        Long concealedSlot = replaced == null ? null : replaced.concealedSlot();
        long madeMillis =
                replaced == null ? table.clock().latestMillis() : Objects.requireNonNull(replaced.madeMillis());
        Storage storage = table.storage();
        long rows = deleted.stream().mapToLong(MaskedRun::liveRows).sum();
        List<RunRef> earlier = new ArrayList<>(state.layout().claims().stream()
                .filter(claim -> !isShortOfRoom
                        && claim.isTombstone()
                        && claim.isConcealed() == (concealedSlot != null)
                        && Objects.equals(claim.heldUntilMillis(), heldUntilMillis))
                .map(Claim::ref)
                .toList());
        while (true) {
            List<RunRef> absorbed = CompactionPolicy.absorbedBy(rows, earlier, RunRef::rows);
            try {
                List<MaskedRun> all = new ArrayList<>(storage.openWhole(absorbed));
                all.addAll(deleted);
                RunRef paths = storage.merge(all, state.slot(), Cores.Priority.BULK);
                if (paths != null) {
                    router.send(new Request.AddTombstone(
                            Stream.concat(
                                            absorbed.stream(),
                                            Stream.ofNullable(replaced).map(Claim::ref))
                                    .map(RunRef::id)
                                    .toList(),
                            new Claim(paths, Claim.Status.TOMBSTONE, madeMillis, heldUntilMillis, concealedSlot)));
                }
                return;
            } catch (CorruptException damage) {
                // A damaged tombstone stays by itself until it is mended or dropped.
                if (!earlier.removeIf(run -> run.id().equals(RunId.ofObject(damage.objectName())))) {
                    throw damage;
                }
            }
        }
    }

    /** Turns those whose hold is over into plain ones, which are thus born after the last copy of their deletes. */
    void endHolds() {
        for (Claim claim : table.head().peek().layout().claims()) {
            Long untilMillis = claim.heldUntilMillis();
            if (untilMillis != null && untilMillis <= table.clock().earliestMillis()) {
                try {
                    add(
                            table.storage().openWhole(List.of(claim.ref())),
                            claim.ref().id(),
                            claim,
                            null,
                            false);
                } catch (CorruptException damage) {
                    if (!new ClaimCopies(table.storage()).isLostTombstone(claim, damage)) {
                        throw damage;
                    }
                }
            }
        }
    }

    void forgetBeyond(TombstoneLimit limit) {
        forget(limit.beyond(table.current().layout().claims(), table.clock().earliestMillis()));
    }

    void forget(List<Claim> tombstones) {
        tombstones.stream()
                .map(this::outlineOf)
                .reduce(ForgottenPaths::and)
                .ifPresent(paths -> router.send(new Request.ForgetTombstones(
                        tombstones.stream().map(one -> one.ref().id()).toList(), paths)));
    }

    private ForgottenPaths outlineOf(Claim tombstone) {
        RunRef ref = tombstone.ref();
        if (tombstone.isConcealed()) {
            return ForgottenPaths.any(ref.id().bornSlot());
        }
        try {
            Run run = table.storage().runs().open(ref);
            return new ForgottenPaths(
                    pathAt(run, 0), pathAt(run, run.rows() - 1), ref.id().bornSlot());
        } catch (CorruptException damage) {
            if (!new ClaimCopies(table.storage()).isLostTombstone(tombstone, damage)) {
                throw damage;
            }
            return ForgottenPaths.any(ref.id().bornSlot());
        }
    }

    private static String pathAt(Run run, int row) {
        EntryCursor entry = run.entries(RoaringBitmap.bitmapOf(row));
        entry.advance();
        return entry.path();
    }
}
