package dev.ledgerline.bench.synth;

import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.run.RunRef;
import java.util.List;

/** What was written for one window of the history. */
record WindowRuns(
        @Tag("a") List<RunRef> adds,
        @Tag("d") List<RunRef> deadRows,
        @Tag("p") List<Rows> deadPositions,
        @Tag("x") List<RunRef> dropped) {
    static final WindowRuns NONE = new WindowRuns(List.of(), List.of(), List.of(), List.of());
}
