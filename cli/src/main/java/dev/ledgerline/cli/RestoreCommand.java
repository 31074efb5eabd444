package dev.ledgerline.cli;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.AtOptions;
import dev.ledgerline.command.Progress;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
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
        TableInfo earlier = describeIfKept(same);
        long restored = Progress.during("Restoring", () -> same.restore(at.at(), write.options()));
        Long version = earlier == null ? at.at().version() : (Long) earlier.version();
        output.printVersion(version == null ? "Restored as" : "Restored version " + version + " as", restored);
        List<String> added = earlier == null ? List.of() : newest.definition().columnsNotIn(earlier.definition());
        if (!added.isEmpty()) {
            System.err.println("A restore does not remove columns, so these stay although version " + version
                    + " lacked them: " + String.join(", ", added) + ".");
        }
    }

    /** Only the restore itself may refuse an expired version, since this may be its repeat. */
    private @Nullable TableInfo describeIfKept(TableClient table) {
        try {
            return table.describe(at.at());
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.VERSION_EXPIRED && e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return null;
        }
    }
}
