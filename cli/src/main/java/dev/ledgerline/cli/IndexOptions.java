package dev.ledgerline.cli;

import dev.ledgerline.command.ColumnNames;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which columns a table indexes. An option that was not given is null. */
final class IndexOptions {
    @Option(
            names = "--index-columns",
            paramLabel = "COLUMNS",
            description = "All the columns whose bounds are indexed before their first use, or '' for none.")
    private @Nullable List<String> indexColumns;

    @Option(
            names = "--key-columns",
            paramLabel = "COLUMNS",
            description = "All the columns whose values are indexed, such as ids, or '' for none.")
    private @Nullable List<String> keyColumns;

    @Nullable
    List<String> indexColumns() {
        return names(indexColumns);
    }

    @Nullable
    List<String> keyColumns() {
        return names(keyColumns);
    }

    static @Nullable List<String> names(@Nullable List<String> arguments) {
        if (arguments == null) {
            return null;
        }
        return arguments.equals(List.of("")) ? List.of() : ColumnNames.of(arguments);
    }
}
