package dev.ledgerline.bench.command;

import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.model.Layout;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.parts.RemovalCost;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.bench.synth.Synthesizer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "removals",
        sortOptions = false,
        abbreviateSynopsis = true,
        usageHelpWidth = 120,
        description = {
            "Start-up, plans and a checkpoint, without removal records and with many.",
            "The two tables have the same live files in the same runs, and are measured in turn, three times each."
        })
final class RemovalsCommand extends ReportingCommand {
    @Option(names = "--files", paramLabel = "N", converter = Count.class, description = "Live files (default: 1M).")
    private long files = 1_000_000;

    @Option(
            names = "--removed",
            paramLabel = "N",
            converter = Count.class,
            description = "Removal records (default: three times the files).")
    private long removed;

    @Option(names = "--columns", paramLabel = "N", description = "Columns with statistics (default: ${DEFAULT-VALUE}).")
    private int columns = 40;

    @Option(names = "--layout", description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    private Layout layout = Layout.DATED;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() {
        ClusterSettings settings = cluster.settings();
        long records = removed == 0 ? 3 * files : removed;
        try (Workspace without = synthesize(0);
                Workspace with = synthesize(records)) {
            Lines.print(out(), "%-48s %12s %,12d", "removal records", "0", records);
            RemovalCost.compare(without, with, settings, out());
        }
        return 0;
    }

    private Workspace synthesize(long records) {
        return Workspace.synthesized(
                cluster.scratch(), new TableSpec(files, records, 0, layout, columns, 1, Synthesizer.runRows(files)));
    }
}
