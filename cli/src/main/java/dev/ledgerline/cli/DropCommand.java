package dev.ledgerline.cli;

import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.StandardOutput;
import picocli.CommandLine.Command;

@Command(name = "drop")
final class DropCommand extends TableCommand {
    @Override
    void run(TableClient table) {
        table.drop();
        StandardOutput.printOutcome("Dropped " + table.name() + ".\n");
    }
}
