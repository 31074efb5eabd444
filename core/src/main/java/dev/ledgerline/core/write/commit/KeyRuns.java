package dev.ledgerline.core.write.commit;

import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.LastingKeys;
import dev.ledgerline.core.log.snapshot.NamedRuns;
import java.util.List;

/** Runs of receipts by their kind, since each kind is searched for other keys. */
public record KeyRuns(NamedRuns expiring, NamedRuns lasting) {
    public static KeyRuns of(List<DatedRun> runs) {
        return new KeyRuns(ofKind(runs, false), ofKind(runs, true));
    }

    private static NamedRuns ofKind(List<DatedRun> runs, boolean areLasting) {
        return new NamedRuns(runs.stream()
                .filter(run -> LastingKeys.include(run) == areLasting)
                .map(DatedRun::ref)
                .toList());
    }
}
