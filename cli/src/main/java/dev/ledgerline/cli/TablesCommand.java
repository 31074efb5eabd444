package dev.ledgerline.cli;

import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.command.CoordinatorOptions;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "tables")
final class TablesCommand implements Callable<Integer> {
    @Option(
            names = "--namespace",
            paramLabel = "NAME",
            description =
                    "Only the tables whose names have this before their last dot. 'default' has those without one.")
    private @Nullable String namespace;

    @Mixin
    private CoordinatorOptions coordinators = new CoordinatorOptions();

    @Mixin
    private OutputOption output = new OutputOption();

    @Override
    public Integer call() throws IOException {
        try (LedgerlineClient client = coordinators.connect()) {
            List<String> names = namespace == null ? client.tables() : client.tables(namespace);
            output.print(
                    Map.of("tables", names),
                    () -> names.stream().map(name -> name + "\n").collect(Collectors.joining()));
        }
        return 0;
    }
}
