package dev.ledgerline.core.vacuum;

import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.replay.CompactionPolicy;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.List;

/**
 * Remembers for good which files vacuum has deleted. No store deletes on a condition, so any of them may have
 * been a new file under a dead name, whose commit is yet to come. Thread-safe.
 */
record Tombstones(TableLog table, Router router) {
    /**
     * Comes after the last delete of {@code deleted} was answered, and before their claim is dropped.
     *
     * @param isShortOfRoom leaves it to a later call to merge tombstones
     */
    void add(MaskedRun deleted, boolean isShortOfRoom) {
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

    /** While a lost tombstone stays, no add without a file is accepted. So it goes once its commits are long overdue. */
    void dropOld(List<Claim> lost) {
        long nowMillis = table.clock().earliestMillis();
        lost.stream()
                .filter(tombstone -> tombstone.isOld(nowMillis))
                .forEach(tombstone ->
                        router.send(new Request.FinishClaim(tombstone.ref().id())));
    }
}
