package dev.ledgerline.cli;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.AtOptions;
import dev.ledgerline.command.Progress;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "restore")
final class RestoreCommand extends TableCommand {
    @Mixin
    private AtOptions at = new AtOptions();

    @Mixin
    private WriteOptions write = new WriteOptions();

    @Mixin
    private OutputOption output = new OutputOption();

    @Override
    void run(TableClient table) throws IOException {
        if (at.at().isNewest()) {
            throw LedgerlineException.badRequest("Say what to restore, with --version or --timestamp.");
        }
        TableInfo wanted = table.describe(at.at());
        TableClient same = table.withId(wanted.id());
        long earlier = wanted.version();
        List<String> added = same.describe().definition().columnsNotIn(wanted.definition());
        long restored = Progress.during("Restoring", () -> same.restore(earlier, write.options()));
        output.printVersion("Restored version " + earlier + " as", restored);
        if (!added.isEmpty()) {
            System.err.println("A restore does not remove columns, so these stay although version " + earlier
                    + " lacked them: " + String.join(", ", added) + ".");
        }
    }
}
