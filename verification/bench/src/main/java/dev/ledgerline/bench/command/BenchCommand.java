package dev.ledgerline.bench.command;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

@Command(
        name = "bench",
        description = "Run the main job or one of its parts, at any size, and check every answer.",
        synopsisSubcommandLabel = "BENCHMARK",
        subcommands = {
            LoadCommands.MainJob.class,
            LoadCommands.Merge.class,
            LoadCommands.Commits.class,
            LoadCommands.Overload.class,
            BacklogCommand.class,
            LoadCommands.Soak.class,
            PartCommands.InProcessPlans.class,
            PartCommands.LargePlans.class,
            PartCommands.Keys.class,
            PartCommands.StartUp.class,
            PartCommands.Checkpoint.class,
            PartCommands.EveryRoute.class,
            RemovalsCommand.class,
            CompanyCommand.class,
            AgeCommand.class,
            RowsCommand.class,
            UpkeepCommand.class,
            GrowCommand.class,
            RelayCommand.class,
            FleetCommands.Reset.class,
            FleetCommands.Rewind.class,
            FleetCommands.ServeClock.class,
            FleetCommands.Drive.class,
            FleetCommands.Summarize.class
        })
public final class BenchCommand {
    @SuppressWarnings("UnusedVariable") // Picocli acts on it.
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    private boolean help;
}
