package dev.ledgerline.cli;

import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.TextTable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "merges")
final class MergesCommand extends TableCommand {
    private static final int LISTED_TASKS = 8;

    @Option(names = "--abandon", paramLabel = "ID", description = "Abandon this merge.")
    private @Nullable String abandon;

    @Mixin
    private OutputOption output = new OutputOption();

    @Override
    void run(TableClient table) throws IOException {
        if (abandon != null) {
            table.merge(abandon).abandon();
            output.printOutcome(Map.of("abandoned", abandon), "Abandoned merge " + abandon + ".\n");
            return;
        }
        List<MergeInfo> merges = table.merges();
        output.print(Map.of("merges", merges), () -> {
            TextTable lines = new TextTable().row("ID", "STATE", "READ VERSION", "FILES", "TASKS", "MISSING", "WHERE");
            for (MergeInfo merge : merges) {
                lines.row(
                        merge.id(),
                        merge.state(),
                        merge.readVersion(),
                        merge.files(),
                        merge.tasks(),
                        missing(merge.missingTasks()),
                        merge.where());
            }
            return lines;
        });
    }

    private static String missing(List<Integer> tasks) {
        String listed = tasks.stream().limit(LISTED_TASKS).map(String::valueOf).collect(Collectors.joining(","));
        return tasks.size() > LISTED_TASKS ? listed + " and " + (tasks.size() - LISTED_TASKS) + " more" : listed;
    }
}
