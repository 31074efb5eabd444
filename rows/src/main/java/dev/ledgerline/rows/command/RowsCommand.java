package dev.ledgerline.rows.command;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.AuthorOption;
import dev.ledgerline.command.CoordinatorOptions;
import dev.ledgerline.command.StandardOutput;
import dev.ledgerline.rows.Rows;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command that changes the rows or files of one table, and says in a sentence what it did. */
abstract class RowsCommand implements Callable<Integer> {
    /** A repeat of these commands writes other files, so a key cannot stand for it. */
    private static final Pattern KEY_ADVICE = Pattern.compile("(?<=\\.) [^.]*idempotency key[^.]*\\.");

    @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
    private String table = "";

    @Mixin
    private AuthorOption author = new AuthorOption();

    @Mixin
    private CoordinatorOptions coordinators = new CoordinatorOptions();

    abstract String run(Rows rows, String table, @Nullable String author);

    /** What to do when the command cannot tell whether it has committed. */
    String adviceInDoubt(String table) {
        return "Before you repeat the command, see whether 'ledgerline history " + table + "' shows its commit.";
    }

    @Override
    public Integer call() {
        try (LedgerlineClient client = coordinators.connect()) {
            StandardOutput.printOutcome(run(new Rows(client), table, author.name()) + "\n");
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.OUTCOME_UNKNOWN) {
                throw e;
            }
            String cause = KEY_ADVICE.matcher(e.detail()).replaceAll("");
            throw new LedgerlineException(e.code(), cause + " " + adviceInDoubt(table), e);
        }
        return 0;
    }
}
