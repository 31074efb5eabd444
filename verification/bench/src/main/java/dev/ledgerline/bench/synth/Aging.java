package dev.ledgerline.bench.synth;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.bench.load.Baseline;
import dev.ledgerline.bench.model.FileNumbers;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.command.Progress;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.TableSeeder;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.LongStream;

/** Gives a synthetic table the long log and the vacuumed paths of an old one. Its files stay as they are. */
public record Aging(Ledger ledger, Table table) {
    /** The user's rate, which is 1.1 billion a year. */
    private static final long PATHS_A_DAY = 3_000_000;

    private static final int VACUUMS_A_DAY = 4;

    /** Logs the tombstones of vacuums that end now, as a release that kept them all would have, and then runs one. */
    public void vacuum(long paths) {
        TableInfo info = table.describe(At.newest());
        Shipments model = new Shipments(TableSpec.of(info.definition()));
        Runs runs = new Runs(
                Catalog.placementOf(ledger.store(), table.name()).logFolder(ledger.store()), ledger.resources());
        long rows = model.spec().rows();
        long each = Math.min(PATHS_A_DAY / VACUUMS_A_DAY, Math.min(paths, rows));
        try (Progress progress = Progress.start("Vacuuming " + table.name(), paths, "paths")) {
            for (long ago = each == 0 ? -1 : paths / each - 1; ago >= 0; ago--) {
                long copy = ago;
                // From all over the history, so that new paths fall among them.
                long[] files = LongStream.range(0, each)
                        .map(file -> FileNumbers.dropped(file * rows / each, copy))
                        .toArray();
                Instant time = Instant.now().minus(Duration.ofDays(ago).dividedBy(VACUUMS_A_DAY));
                new RunGenerator(model, runs, info.slot(), progress::add)
                        .removes(PathOrder.sorted(files, model.names()))
                        .forEach(run -> TableSeeder.addTombstone(table, run, time));
            }
        }
        table.vacuum().run(false, path -> {});
    }

    /** Makes commits without actions, each in a slot of its own, with their checkpoints. */
    public void lengthenLog(long slots) {
        try (Progress progress = Progress.start("Lengthening the log of " + table.name(), slots, "slots")) {
            for (long slot = 0; slot < slots; slot++) {
                table.commit(Change.EMPTY, CommitOptions.NONE.withAuthor(Baseline.AUTHOR));
                if (ledger.checkpointDue()) {
                    ledger.compactDue();
                }
                progress.add(1);
            }
        }
    }
}
