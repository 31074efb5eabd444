package dev.ledgerline.rows.command;

import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.AuthorOption;
import dev.ledgerline.command.CoordinatorOptions;
import dev.ledgerline.command.StandardOutput;
import dev.ledgerline.rows.Rows;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command that changes the rows or files of one table, and says in a sentence what it did. */
abstract class RowsCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
    private String table = "";

    @Mixin
    private AuthorOption author = new AuthorOption();

    @Mixin
    private CoordinatorOptions coordinators = new CoordinatorOptions();

    abstract String run(Rows rows, String table, @Nullable String author);

    @Override
    public Integer call() throws IOException {
        try (LedgerlineClient client = coordinators.connect()) {
            StandardOutput.print(run(new Rows(client), table, author.name()) + "\n");
        }
        return 0;
    }
}
