package dev.ledgerline.bench.command;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.relay.Profile;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Fault;
import dev.ledgerline.bench.rig.Workspace;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** A benchmark with a table and coordinators of its own, on this machine. */
@Command(sortOptions = false, abbreviateSynopsis = true, usageHelpWidth = 120)
abstract class LocalBenchmark extends ReportingCommand {
    @Mixin
    private TableOptions table = new TableOptions();

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    /** Returns the exit status. */
    abstract int run(Workspace workspace, ClusterSettings settings);

    /** Adds what the command's own options say, before any table is written. */
    ClusterSettings complete(ClusterSettings settings) {
        return settings;
    }

    @Override
    public final Integer call() {
        ClusterSettings settings = complete(cluster.settings(table.profile()));
        if (table.profile() != Profile.AMAZON
                && settings.faults().stream().anyMatch(fault -> fault.whom() == Fault.Whom.STORE)) {
            throw LedgerlineException.badRequest("A --fault of the store needs --profile amazon.");
        }
        try (Workspace workspace = table.open(cluster.scratch(), settings)) {
            return run(workspace, settings);
        }
    }
}
