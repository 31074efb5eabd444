package dev.ledgerline.bench.command;

import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.model.Ids;
import dev.ledgerline.bench.parts.Job;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.bench.rows.Tour;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "demo",
        description = {
            "Start a local cluster, merge and query real rows, run the main job on a table of half a million files, check every answer, print the figures and stop.",
            "It takes about a minute and 600 MB of temporary disk, and leaves nothing behind."
        })
public final class DemoCommand extends ReportingCommand {
    private static final long FILES = 500_000;
    /** The merge is a sixtieth of the full job's, so it has fewer tasks. */
    private static final LoadSettings LOAD =
            LoadSettings.mainJob(Duration.ofSeconds(15), Duration.ofSeconds(30)).withMergeTasks(20);

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() {
        ClusterSettings settings = cluster.settings();
        boolean rowsRight = Tour.run(cluster.scratch(), settings, out());
        Lines.print(
                out(),
                "Writing a synthetic shipment table, then running %d writers, analysts, auditors and a merge on it for %d s.%n",
                LOAD.writers(),
                LOAD.total().toSeconds());
        try (Workspace workspace = Workspace.synthesized(
                cluster.scratch(), new ShapeOptions().spec(FILES).withIds(Ids.ASCENDING))) {
            boolean right = Job.run(workspace, settings, LOAD, null, out()).right();
            Lines.print(out(), "%nAt full size, with 30 GB of free disk: ledgerline bench job --files 60M");
            return exitCode(right && rowsRight);
        }
    }
}
