package dev.ledgerline.cli;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Period;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

    @Mixin
    private KeyOption key = new KeyOption();

    @Mixin
    private OutputOption output = new OutputOption();

    @Override
    void run(TableClient table) throws IOException {
        if (columns.isEmpty() && retention == null) {
            throw LedgerlineException.badRequest("Say what to change, with --add-column or --retention.");
        }
        List<Field> added =
                columns.stream().flatMap(text -> Columns.parse(text).stream()).toList();
        output.printVersion(
                "Altered " + table.name() + " in", table.alter(new TableChange(added, retention), key.value()));
    }
}
