package dev.ledgerline.bench.command;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.UpkeepSettings;
import dev.ledgerline.bench.relay.Profile;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.RelayedStore;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.bench.upkeep.UpkeepRun;
import dev.ledgerline.command.ByteSize;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "upkeep",
        sortOptions = false,
        abbreviateSynopsis = true,
        usageHelpWidth = 120,
        description = "Ingest and correct real rows under automatic upkeep, kill processes, and check every version.")
final class UpkeepCommand extends ReportingCommand {
    @Option(names = "--seconds", paramLabel = "N", description = "How long writers run (default: ${DEFAULT-VALUE}).")
    private int seconds = 600;

    @Option(
            names = "--files-per-second",
            paramLabel = "N",
            description = "Of 100 rows each (default: ${DEFAULT-VALUE}).")
    private int filesPerSecond = 500;

    @Option(names = "--workers", paramLabel = "N", description = "Worker processes (default: ${DEFAULT-VALUE}).")
    private int workers = 2;

    @Option(
            names = "--target-size",
            paramLabel = "SIZE",
            converter = ByteSize.class,
            description = "Of packed files (default: 128MiB).")
    private long targetBytes = UpkeepSettings.DEFAULT_TARGET_BYTES;

    @Option(names = "--no-corrections", description = "Only append.")
    private boolean onlyAppends;

    @Option(
            names = "--kill-every",
            paramLabel = "SECONDS",
            description = "A worker and the sequencer by turns, or 0 for never (default: ${DEFAULT-VALUE}).")
    private int killSeconds = 30;

    @Option(
            names = "--profile",
            description = "directory, or MinIO behind a relay: distant or narrow (default: ${DEFAULT-VALUE}).")
    private Profile profile = Profile.DIRECTORY;

    @Option(
            names = "--seed",
            paramLabel = "S",
            description = "Decides the corrections and the relay's delays (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() {
        if (seconds < 1 || filesPerSecond < 1 || workers < 1 || killSeconds < 0) {
            throw LedgerlineException.badRequest(
                    "--seconds, --files-per-second and --workers must be 1 or more, and --kill-every 0 or more.");
        }
        ClusterSettings coordinators = cluster.settings(profile);
        UpkeepRun.Settings settings = new UpkeepRun.Settings(
                Duration.ofSeconds(seconds),
                filesPerSecond,
                workers,
                targetBytes,
                !onlyAppends,
                Duration.ofSeconds(killSeconds),
                seed);
        try (Workspace workspace = profile == Profile.DIRECTORY
                ? Workspace.empty(cluster.scratch(), Workspace.TABLE)
                : Workspace.relayed(
                        cluster.scratch(),
                        new RelayedStore.Settings(profile, seed, null, null),
                        coordinators,
                        empty -> {})) {
            return exitCode(UpkeepRun.run(workspace, coordinators, settings, out()));
        }
    }
}
