package dev.ledgerline.cli;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Period;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "alter")
final class AlterCommand extends TableCommand {
    @Option(names = "--add-column", paramLabel = "COLUMNS", description = Columns.HELP)
    private List<String> columns = new ArrayList<>();

    @Option(
            names = "--retention",
            paramLabel = "PERIOD",
            converter = Period.class,
            description = "How long old versions stay readable, such as 30d.")
    private @Nullable Duration retention;

    @Option(
            names = "--property",
            paramLabel = "NAME=VALUE",
            description = "Sets a property, such as isolation=serializable.")
    private Map<String, String> properties = new LinkedHashMap<>();

    @Option(names = "--unset-property", paramLabel = "NAME", description = "Removes a property.")
    private List<String> unset = new ArrayList<>();

    @Mixin
    private IndexOptions indexes = new IndexOptions();

    @Mixin
    private PackingOptions packing = new PackingOptions();

    @Mixin
    private KeyOption key = new KeyOption();

    @Mixin
    private OutputOption output = new OutputOption();

    @Override
    void run(TableClient table) throws IOException {
        Map<String, @Nullable String> changes = new LinkedHashMap<>();
        unset.forEach(name -> changes.put(name, null));
        changes.putAll(properties);
        changes.putAll(packing.properties());

        List<Field> added =
                columns.stream().flatMap(text -> Columns.parse(text).stream()).toList();
        TableChange change = new TableChange(added, retention, changes, indexes.indexColumns(), indexes.keyColumns());
        if (change.changesNothing()) {
            throw LedgerlineException.badRequest(
                    "Say what to change, with --add-column, --retention, --property, --index-columns, --key-columns,"
                            + " --upkeep, --cluster-by or --target-size.");
        }
        output.printVersion("Altered " + table.name() + " in", table.alter(change, key.value()));
    }
}
