package dev.ledgerline.cli;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.Pin;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Counts;
import dev.ledgerline.command.LocalOptions;
import dev.ledgerline.command.StandardOutput;
import dev.ledgerline.core.backup.Backup;
import dev.ledgerline.core.backup.CopyReport;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.store.Store;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description = {
            "Copy the newest version of a table, with its data files, while the table is in use.",
            "A repeat copies only what is new. Earlier backups stay usable, also if this one is killed."
        })
final class BackupCommand extends TableCommand {
    @Option(
            names = "--to",
            paramLabel = "STORE",
            required = true,
            description = "A directory, or s3://bucket/prefix. The backups go into its folder TABLE.")
    private String target = "";

    @Option(
            names = "--check",
            description =
                    "Read back all that earlier backups copied, replace what is damaged, and name what cannot be.")
    private boolean readsBack;

    @Option(names = "--allow-missing", description = "Back up an entry even if its data file is missing or damaged.")
    private boolean allowsMissing;

    @Option(
            names = "--drop-earlier",
            description =
                    "Copy everything anew, and then delete all earlier backups in that folder, as after an erasure.")
    private boolean dropsEarlier;

    @Mixin
    private final LocalOptions local = new LocalOptions();

    @Override
    void run(TableClient table) {
        Store folder;
        Backup.Result result;
        try (Copying copying = new Copying(local);
                Pin pin = table.pin()) {
            folder = Stores.open(target).under(table.name());
            Backup.Options options = new Backup.Options(allowsMissing, readsBack, dropsEarlier);
            result = new Backup(folder, copying.copier(), options).run(pin.info(), () -> requireHeld(pin));
        }
        CopyReport report = result.copy();
        StandardOutput.printOutcome("Version " + report.version() + " of " + table.name() + " is backed up in "
                + folder.location() + ": " + Copying.describe(report) + ". It is backup " + result.number() + " there."
                + (dropsEarlier ? " Dropped " + Counts.count(result.dropped(), "earlier backup") + "." : "") + "\n");
        Copying.warnOfMissingFiles(report);
    }

    private static void requireHeld(Pin pin) {
        try {
            pin.requireHeld();
        } catch (LedgerlineException e) {
            throw new LedgerlineException(
                    e.code(),
                    "No backup was made, since version " + pin.info().version() + " may not have been kept to the end. "
                            + e.detail() + " Run it again, which goes on from what it had saved.",
                    e);
        }
    }
}
