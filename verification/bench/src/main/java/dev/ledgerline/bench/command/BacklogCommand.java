package dev.ledgerline.bench.command;

import dev.ledgerline.bench.history.Backlog;
import dev.ledgerline.bench.history.LoadSettings;
import dev.ledgerline.bench.history.LoadSettings.Removals;
import dev.ledgerline.bench.parts.Job;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Workspace;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
        name = "backlog",
        description = "Steady commits, three merges and a frozen sequencer. Fails if the commits stay behind for long.")
final class BacklogCommand extends LoadCommands.Load {
    private static final int FREEZE_AFTER_SECONDS = 5;
    private static final int FREEZE_SECONDS = 3;

    BacklogCommand() {
        super(new LoadSettings(
                Duration.ofSeconds(60),
                Duration.ofSeconds(90),
                900,
                260,
                10,
                Removals.USUAL,
                0,
                0,
                0,
                0,
                false,
                3,
                0,
                300,
                false));
    }

    /** During the merges' tasks. */
    @Override
    List<String> usualFaults(LoadSettings settings) {
        long from = settings.afterThirds(1).toSeconds() + FREEZE_AFTER_SECONDS;
        return List.of("freeze:sequencer@" + from + "-" + (from + FREEZE_SECONDS));
    }

    @Override
    int run(Workspace workspace, ClusterSettings settings) {
        Job.Outcome outcome = runLoad(workspace, settings);
        return exitCode(new Backlog(outcome.history()).printVerdict(out()) && outcome.right());
    }
}
