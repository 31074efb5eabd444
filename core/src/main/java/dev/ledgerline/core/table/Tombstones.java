package dev.ledgerline.core.table;

import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.replay.CompactionPolicy;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunMerger;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Remembers for at least a week which files vacuum has deleted. No store deletes on a condition, so any of them may have
 * been a new file under a dead name, whose commit is yet to come. Thread-safe.
 */
record Tombstones(TableLog table, Router router) {
    /**
     * Comes after the last delete of {@code deleted} was answered, and before their claim is dropped.
     *
     * @param isShortOfRoom leaves it to a later call to merge the week's tombstones
     */
    void add(MaskedRun deleted, boolean isShortOfRoom) {
        Storage storage = table.storage();
        TableState state = table.current();
        long nowMillis = table.clock().latestMillis();
        List<RunRef> sameWeek = new ArrayList<>(in(state)
                .filter(tombstone -> !isShortOfRoom && tombstone.weeksOld(nowMillis) == 0)
                .map(Claim::ref)
                .toList());
        while (true) {
            List<RunRef> absorbed = CompactionPolicy.absorbedBy(deleted.liveRows(), sameWeek, RunRef::rows);
            try {
                write(Claim.tombstoneId(storage.newId(state.slot()), nowMillis), deleted, absorbed);
                return;
            } catch (CorruptException damage) {
                // A damaged tombstone stays by itself until it is mended or expires.
                if (!sameWeek.removeIf(run -> run.id().equals(RunId.ofObject(damage.objectName())))) {
                    throw damage;
                }
            }
        }
    }

    private void write(RunId id, MaskedRun deleted, List<RunRef> absorbed) {
        Storage storage = table.storage();
        List<MaskedRun> all = new ArrayList<>(storage.openWhole(absorbed));
        all.add(deleted);
        RunRef tombstone = storage.readBack(RunMerger.mergeAs(id, all, storage.runs()), Cores.Priority.BULK);
        router.send(new Request.MakeClaim(absorbed.stream().map(RunRef::id).toList(), tombstone));
    }

    void dropExpired() {
        long nowMillis = table.clock().earliestMillis();
        in(table.current())
                .filter(tombstone -> tombstone.weeksOld(nowMillis) > 1)
                .forEach(tombstone ->
                        router.send(new Request.FinishClaim(tombstone.ref().id())));
    }

    private static Stream<Claim> in(TableState state) {
        return state.layout().claims().stream().filter(Claim::isTombstone);
    }
}
