package dev.ledgerline.core.upkeep.erasure;

import dev.ledgerline.core.action.RowSteps;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.RunWriter;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.StreamId;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.upkeep.vacuum.DeadFiles;
import dev.ledgerline.core.write.commit.ClaimCopies;
import dev.ledgerline.core.write.commit.ConcealedPaths;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes the paths out of the records that must outlast an erasure, since a path can hold a value. Claims keep a hash of
 * each, and refusals lose their reasons. Thread-safe.
 */
record Concealment(TableLog table, Router router) {
    /** Claims that are alike in these become one. */
    private record Kind(Claim.Status status, @Nullable Long heldUntilMillis) {}

    /** Returns false if a vacuum was at work. */
    boolean concealClaims() {
        TableState state = table.current();
        List<Claim> claims = state.layout().claims();
        if (claims.stream().anyMatch(Claim::isUnfinished)) {
            return false;
        }
        List<Claim> concealed = new ArrayList<>();
        claims.stream()
                .collect(Collectors.groupingBy(
                        claim -> new Kind(claim.status(), claim.heldUntilMillis()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .forEach((kind, alike) -> {
                    RunRef hashes = hashesOf(alike, kind.status() == Claim.Status.SPENT, state);
                    Long madeMillis = alike.stream()
                            .map(Claim::madeMillis)
                            .filter(Objects::nonNull)
                            .max(Long::compare)
                            .orElse(null);
                    if (hashes != null) {
                        concealed.add(
                                new Claim(hashes, kind.status(), madeMillis, kind.heldUntilMillis(), state.slot()));
                    }
                });
        List<RunId> replaced = claims.stream().map(claim -> claim.ref().id()).toList();
        if (router.send(new Request.Conceal(state.id(), replaced, concealed)) == Request.NOTHING) {
            return false;
        }
        new ClaimCopies(table.storage()).keep(table.current());
        return true;
    }

    private @Nullable RunRef hashesOf(List<Claim> claims, boolean areLasting, TableState state) {
        Storage storage = table.storage();
        List<RunRef> plain = claims.stream()
                .filter(claim -> !claim.isConcealed())
                .map(Claim::ref)
                .toList();
        List<MaskedRun> hashes = new ArrayList<>(storage.openWhole(
                claims.stream().filter(Claim::isConcealed).map(Claim::ref).toList()));
        try (Spill spill = storage.resources().disk().newSpill();
                DeadFiles deadFiles = new DeadFiles(storage)) {
            Runs scratch = new Runs(spill, storage.resources());
            // A lasting claim from format 1 may hold paths that a later table uses.
            List<MaskedRun> paths = areLasting && !plain.isEmpty()
                    ? List.of(deadFiles.unknownAmong(plain, state))
                    : storage.openWhole(plain);
            ConcealedPaths.hashesOf(paths, scratch).forEach(run -> hashes.add(MaskedRun.whole(scratch.open(run))));
            return hashes.isEmpty() ? null : storage.merge(hashes, state.slot(), Cores.Priority.BULK);
        }
    }

    /** For the refusals that a checkpoint has stored. Returns false if compaction was in the way. */
    boolean dropReasons() {
        TableState state = table.current();
        return state.layout().keys().stream()
                .filter(keys ->
                        table.storage().runs().open(keys.ref()).streams().contains(StreamId.REASONS))
                .allMatch(keys ->
                        router.send(new Request.ReplaceKeys(state.id(), keys.id(), withoutReasons(keys, state.slot())))
                                != Request.NOTHING);
    }

    private DatedRun withoutReasons(DatedRun keys, long bornSlot) {
        Storage storage = table.storage();
        Run run = storage.runs().open(keys.ref());
        try (RunWriter writer = storage.runs().writer(bornSlot, 0, MemoryBudget.Use.MAINTENANCE)) {
            for (int part = 0; part < run.partCount(); part++) {
                RowSteps.forEach(MaskedRun.whole(run), part, rows -> {
                    rows.vector(StreamId.REASONS).clear();
                    writer.append(rows);
                });
            }
            return DatedRun.of(
                    Objects.requireNonNull(storage.readBack(writer.finish(), Cores.Priority.BULK)), List.of(keys));
        }
    }
}
