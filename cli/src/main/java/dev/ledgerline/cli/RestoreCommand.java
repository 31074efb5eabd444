package dev.ledgerline.cli;

import dev.ledgerline.api.At;
import dev.ledgerline.api.ErrorCode;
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
            throw LedgerlineException.badRequest("Say what to restore, with --version, --timestamp or --tag.");
        }
        TableInfo newest = table.describe();
        TableClient same = table.withId(newest.id());
        Long given = at.at().version();
        long earlier = given != null ? given : same.describe(at.at()).version();
        List<String> added = columnsAddedSince(earlier, same, newest);
        long restored = Progress.during("Restoring", () -> same.restore(earlier, write.options()));
        output.printVersion("Restored version " + earlier + " as", restored);
        if (!added.isEmpty()) {
            System.err.println("A restore does not remove columns, so these stay although version " + earlier
                    + " lacked them: " + String.join(", ", added) + ".");
        }
    }

    /** Only the restore itself may refuse an expired version, since this may be its repeat. */
    private static List<String> columnsAddedSince(long version, TableClient table, TableInfo newest) {
        try {
            return newest.definition()
                    .columnsNotIn(table.describe(At.version(version)).definition());
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.VERSION_EXPIRED) {
                throw e;
            }
            return List.of();
        }
    }
}
