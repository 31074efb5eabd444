package dev.ledgerline.cli;

import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.CoordinatorOptions;
import dev.ledgerline.command.LocalOptions;
import dev.ledgerline.command.Progress;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lets upkeep be done by a coordinator, or by this process when there is none to ask. */
final class UpkeepOptions {
    @Parameters(paramLabel = "TABLE", description = "The table's name.")
    private String name = "";

    // Not from LEDGERLINE_STORE, since taking a table away from its coordinators must be asked for.
    @Option(
            names = "--store",
            paramLabel = "STORE",
            description =
                    "Do the work in this process, on this store, and ask no coordinator. That is safe beside running ones, but a write makes one of them take the table back.")
    private @Nullable String store;

    @Mixin
    private CoordinatorOptions coordinators = new CoordinatorOptions();

    @Mixin
    private LocalOptions local = new LocalOptions();

    <T> T run(String work, Function<TableClient, T> remotely, Function<Table, T> here) {
        return Progress.during(work + " " + name, () -> store == null ? runRemotely(remotely) : runHere(store, here));
    }

    private <T> T runRemotely(Function<TableClient, T> job) {
        try (LedgerlineClient client = coordinators.connect()) {
            return job.apply(client.table(name));
        }
    }

    private <T> T runHere(String location, Function<Table, T> job) {
        try (Resources resources = local.open();
                Ledger ledger = Ledger.embedded(Stores.open(location, resources), resources)) {
            return job.apply(ledger.table(name));
        }
    }
}
