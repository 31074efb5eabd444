package dev.ledgerline.core.vacuum;

import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.commit.ClaimCopies;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.ForgottenPaths;
import dev.ledgerline.core.replay.CompactionPolicy;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Remembers which files vacuum has lately deleted. Any of them may have been a new file under a dead name, whose commit
 * is yet to come. Of older ones the table keeps only {@link ForgottenPaths}. Thread-safe.
 */
record Tombstones(TableLog table, Router router) {
    /**
     * Comes after the last delete of {@code deleted} was answered, and before their claim is dropped.
     *
     * @param isShortOfRoom leaves it to a later call to merge tombstones
     */
    void add(MaskedRun deleted, boolean isShortOfRoom) {
        // The tombstone is born at this slot, so a writer who has seen a later one saw it after the deletes.
        TableState state = table.current();
        long nowMillis = table.clock().latestMillis();
        List<RunRef> earlier = new ArrayList<>(state.layout().claims().stream()
                .filter(claim -> !isShortOfRoom && claim.isTombstone())
                .map(Claim::ref)
                .toList());
        while (true) {
            List<RunRef> absorbed = CompactionPolicy.absorbedBy(deleted.liveRows(), earlier, RunRef::rows);
            try {
                write(deleted, absorbed, state.slot(), nowMillis);
                return;
            } catch (CorruptException damage) {
                // A damaged tombstone stays by itself until it is mended or dropped.
                if (!earlier.removeIf(run -> run.id().equals(RunId.ofObject(damage.objectName())))) {
                    throw damage;
                }
            }
        }
    }

    private void write(MaskedRun deleted, List<RunRef> absorbed, long bornSlot, long nowMillis) {
        Storage storage = table.storage();
        List<MaskedRun> all = new ArrayList<>(storage.openWhole(absorbed));
        all.add(deleted);
        RunRef paths = storage.merge(all, bornSlot, Cores.Priority.BULK);
        if (paths != null) {
            router.send(new Request.AddTombstone(
                    absorbed.stream().map(RunRef::id).toList(), Claim.tombstone(paths, nowMillis)));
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
