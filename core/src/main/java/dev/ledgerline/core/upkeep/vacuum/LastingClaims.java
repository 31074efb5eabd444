package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.log.Claim;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import java.util.List;
import java.util.Objects;

/** Claims paths for good. Each such claim takes in the finished ones, so that commits have only one to look at. */
record LastingClaims(Storage storage, Router router) {
    /** The caller finishes the claim once the files are gone. */
    RunRef make(MaskedRun paths, TableState state) {
        List<RunRef> spent = state.layout().claims().stream()
                .filter(claim -> claim.status() == Claim.Status.SPENT && !claim.isConcealed())
                .map(Claim::ref)
                .toList();
        RunRef claim;
        try (DeadFiles deadFiles = new DeadFiles(storage)) {
            // A claim from format 1 may hold paths that a later table uses.
            List<MaskedRun> all =
                    spent.isEmpty() ? List.of(paths) : List.of(deadFiles.unknownAmong(spent, state), paths);
            claim = Objects.requireNonNull(storage.merge(all, state.slot(), Cores.Priority.BULK));
        }
        router.send(new Request.MakeClaim(spent.stream().map(RunRef::id).toList(), claim));
        // A claim that has been shared is never dropped.
        router.send(new Request.ShareClaim(claim.id()));
        return claim;
    }
}
