package dev.ledgerline.cli;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.StandardOutput;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(name = "drop")
final class DropCommand extends TableCommand {
    @Override
    void run(TableClient table) {
        TableInfo info = describeIfSound(table);
        (info == null ? table : table.withId(info.id())).drop();
        StandardOutput.printOutcome("Dropped " + table.name() + ".\n");
        if (info != null) {
            System.err.println("Its log and data files stay in " + info.location()
                    + ", from where `ledgerline recover` brings it back.");
        }
    }

    private static @Nullable TableInfo describeIfSound(TableClient table) {
        try {
            return table.describe();
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            return null;
        }
    }
}
