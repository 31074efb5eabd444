package dev.ledgerline.bench.command;

import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.bench.synth.Aging;
import dev.ledgerline.command.LocalOptions;
import dev.ledgerline.command.StoreOption;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.table.Ledger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "age",
        sortOptions = false,
        description = "Give a table from synth a long log and vacuumed paths, to compare it with a young one.")
final class AgeCommand extends ReportingCommand {
    @Mixin
    private StoreOption store = new StoreOption();

    @Option(names = "--table", paramLabel = "NAME", description = "The table's name (default: ${DEFAULT-VALUE}).")
    private String table = Workspace.TABLE;

    @Option(names = "--slots", paramLabel = "N", converter = Count.class, description = "Slots to add (default: 3M).")
    private long slots = 3_000_000;

    @Option(
            names = "--vacuumed",
            paramLabel = "N",
            converter = Count.class,
            description = "Paths, at 3M a day (default: 21M).")
    private long vacuumed = 21_000_000;

    @Mixin
    private LocalOptions local = new LocalOptions();

    @Override
    public Integer call() {
        try (Resources resources = local.open();
                Ledger ledger = Ledger.embedded(Stores.open(store.location(), resources), resources)) {
            Aging aging = new Aging(ledger, ledger.table(table));
            aging.vacuum(vacuumed);
            aging.lengthenLog(slots);
            Lines.print(
                    out(),
                    "Aged %s, which is at version %,d",
                    table,
                    aging.table().checkpoint(false));
        }
        return 0;
    }
}
