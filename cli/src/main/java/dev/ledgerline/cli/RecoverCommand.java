package dev.ledgerline.cli;

import dev.ledgerline.api.RecoveryInfo;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.LocalOptions;
import dev.ledgerline.command.StandardOutput;
import dev.ledgerline.core.backup.Recover;
import dev.ledgerline.core.cache.Stores;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = {
            "Make a backup, a snapshot or a copied folder the table of this name.",
            "All is checked and copied into a new folder first, so the table then needs the source no longer."
        })
final class RecoverCommand extends TableCommand {
    @Option(
            names = "--from",
            paramLabel = "STORE",
            required = true,
            description =
                    "A directory or s3://bucket/prefix: a store of backups or of tables, or one table's folder in it.")
    private String source = "";

    @Option(names = "--replace", description = "End the table that has the name, even if it is damaged.")
    private boolean replace;

    @Option(names = "--version", paramLabel = "N", description = "Recover this version instead of the newest there.")
    private @Nullable Long version;

    @Option(
            names = "--backup",
            paramLabel = "N",
            description = "Recover the backup of this number instead of the newest.")
    private @Nullable Long backup;

    @Option(
            names = "--discard",
            paramLabel = "TABLE_ID",
            description =
                    "Like --replace, but only for the table with this id, and even if this looks like a repeat of its recovery.")
    private @Nullable String discard;

    @Option(names = "--allow-missing", description = "Recover an entry even if its data file is missing or damaged.")
    private boolean allowsMissing;

    @Mixin
    private final LocalOptions local = new LocalOptions();

    @Override
    void run(TableClient table) {
        Recover.Result result;
        try (Copying copying = new Copying(local)) {
            result = new Recover(
                            copying.copier(),
                            new Recover.Options(version, replace, allowsMissing)
                                    .withBackup(backup)
                                    .withDiscard(discard))
                    .run(Stores.open(source), table.name(), table::beginRecovery, table::publishRecovery);
        }
        RecoveryInfo recovered = result.table();
        StandardOutput.printOutcome("Version " + recovered.version() + " of " + table.name() + " holds version "
                + result.copy().version() + " from " + result.source() + ": " + Copying.describe(result.copy())
                + ". It lies in " + recovered.location() + ".\n");
        Copying.warnOfMissingFiles(result.copy());
        if (recovered.formerLocation() != null) {
            System.err.println(
                    "The replaced table stays in " + recovered.formerLocation()
                            + ", with its history and any commits that the copy lacks. To bring it back, give that folder to --from.");
        }
    }
}
