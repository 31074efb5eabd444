package dev.ledgerline.bench.command;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.company.Company;
import dev.ledgerline.bench.company.OtherTables;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Fault;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.command.Period;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "company", description = "The main job among many other tables: their idle cost, failover and upkeep.")
final class CompanyCommand extends LocalBenchmark {
    @Mixin
    private LoadOptions load = new LoadOptions(LoadCommands.MAIN_JOB);

    @Option(names = "--tables", paramLabel = "N", description = "Other tables (default: ${DEFAULT-VALUE}).")
    private int tables = 20_000;

    @Option(names = "--busy", paramLabel = "N", description = "Those that get commits (default: ${DEFAULT-VALUE}).")
    private int busy = 500;

    @Option(
            names = "--busy-rate",
            paramLabel = "N",
            description = "Their commits a second, in all (default: ${DEFAULT-VALUE}).")
    private int busyRate = 100;

    @Option(
            names = "--idle",
            paramLabel = "N",
            description = "Those that are opened and left alone (default: ${DEFAULT-VALUE}).")
    private int idle = 3_000;

    @Option(
            names = "--idle-for",
            paramLabel = "PERIOD",
            converter = Period.class,
            description = "How long they settle, and are then measured (default: 30s).")
    private Duration idleFor = Duration.ofSeconds(30);

    @Option(
            names = "--overdue",
            paramLabel = "N",
            description = "Those that need cleanup and get no request (default: ${DEFAULT-VALUE}).")
    private int overdue = 100;

    @Option(
            names = "--upkeep-within",
            paramLabel = "PERIOD",
            converter = Period.class,
            description = "How long those are waited for (default: 1h).")
    private Duration upkeepWithin = Duration.ofHours(1);

    @Option(names = "--freeze", description = "Freeze the coordinator that is lost, instead of killing it.")
    private boolean freeze;

    @Option(names = "--output", paramLabel = "DIR", description = "Where to write the job's records and the logs.")
    private @Nullable Path output;

    @Override
    ClusterSettings complete(ClusterSettings settings) {
        company();
        return settings;
    }

    @Override
    int run(Workspace workspace, ClusterSettings settings) {
        if (workspace.relayedStore().isEmpty() && workspace.store().contains("://")) {
            throw LedgerlineException.badRequest(
                    "This benchmark needs a directory, or --profile distant, amazon or narrow.");
        }
        return exitCode(company().run(workspace, settings, load.settings(), output, out()));
    }

    private Company company() {
        if (busyRate < 1 || idleFor.toMillis() < 1) {
            throw LedgerlineException.badRequest("--busy-rate and --idle-for must be above 0.");
        }
        return new Company(
                new OtherTables(tables, busy, idle, overdue),
                busyRate,
                idleFor,
                upkeepWithin,
                freeze ? Fault.Harm.FREEZE : Fault.Harm.KILL);
    }
}
