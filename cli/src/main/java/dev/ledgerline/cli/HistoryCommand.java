package dev.ledgerline.cli;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.TextTable;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "history")
final class HistoryCommand extends TableCommand {
    @Option(names = "--limit", paramLabel = "N", description = "How many commits to list (${DEFAULT-VALUE}).")
    private int limit = 20;

    @Option(names = "--before", paramLabel = "N", description = "List only versions below this one.")
    private @Nullable Long before;

    @Mixin
    private OutputOption output = new OutputOption();

    @Override
    void run(TableClient table) throws IOException {
        List<CommitInfo> commits = table.history(before, limit);
        output.print(Map.of("commits", commits), () -> {
            TextTable lines = new TextTable().row("VERSION", "TIME", "OPERATION", "AUTHOR", "ADDED", "REMOVED");
            for (CommitInfo commit : commits) {
                lines.row(
                        commit.version(),
                        commit.time().truncatedTo(ChronoUnit.MILLIS),
                        commit.operation(),
                        writerOf(commit),
                        commit.added(),
                        commit.removed());
            }
            return lines;
        });
    }

    private static @Nullable String writerOf(CommitInfo commit) {
        return commit.token() == null
                ? commit.author()
                : (commit.author() == null ? "" : commit.author() + " ") + "(token " + commit.token() + ")";
    }
}
