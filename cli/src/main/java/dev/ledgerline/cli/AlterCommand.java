package dev.ledgerline.cli;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.api.schema.ColumnChanges;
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
    @Option(
            names = "--add-column",
            paramLabel = "COLUMNS",
            description = Columns.HELP + " A struct gains a field with 'box.depth double'.")
    private List<String> columns = new ArrayList<>();

    @Option(
            names = "--rename-column",
            paramLabel = "OLD:NEW",
            description = "Renames a column, or a struct's field. Several happen at once, so a:b,b:a swaps two names.")
    private List<String> renamed = new ArrayList<>();

    @Option(
            names = "--drop-column",
            paramLabel = "NAME",
            description = "Drops a column, or a struct's field. Earlier versions keep it.")
    private List<String> dropped = new ArrayList<>();

    @Option(
            names = "--widen-column",
            paramLabel = "'NAME TYPE'",
            description = "Gives a whole number, a float or a decimal's precision a wider type, such as 'id long'.")
    private List<String> widened = new ArrayList<>();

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

    @Option(
            names = "--rename-to",
            paramLabel = "TABLE",
            description = "Gives the table a free name. It keeps its folder and its versions.")
    private @Nullable String newName;

    @Mixin
    private IndexOptions indexes = new IndexOptions();

    @Mixin
    private PackingOptions packing = new PackingOptions();

    @Mixin
    private KeyOption key = new KeyOption();

    @Mixin
    private CommentOptions comments = new CommentOptions();

    @Mixin
    private OutputOption output = new OutputOption();

    @Override
    void run(TableClient table) throws IOException {
        Map<String, @Nullable String> changes = new LinkedHashMap<>();
        unset.forEach(name -> changes.put(name, null));
        changes.putAll(properties);
        changes.putAll(packing.properties());
        changes.putAll(comments.properties());

        List<Field> added = new ArrayList<>();
        Map<String, List<Field>> fields = new LinkedHashMap<>();
        for (Columns.Typed column : Columns.typed(columns)) {
            (column.isNested() ? fields.computeIfAbsent(column.struct(), struct -> new ArrayList<>()) : added)
                    .add(column.field());
        }
        ColumnChanges existing = new ColumnChanges(
                Columns.newNames(renamed), Columns.references(dropped), Columns.newTypes(widened), fields);
        TableChange change = new TableChange(
                added,
                retention,
                changes,
                indexes.indexColumns(),
                indexes.keyColumns(),
                existing,
                null,
                comments.ofColumns());
        if (newName != null) {
            rename(table, newName, change);
            return;
        } else if (change.changesNothing()) {
            throw LedgerlineException.badRequest(
                    "Say what to change, with --add-column, --rename-column, --drop-column, --widen-column, --retention,"
                            + " --comment, --column-comment, --property, --index-columns, --key-columns, --upkeep, --cluster-by, --target-size or --rename-to.");
        }
        output.printVersion("Altered " + table.name() + " in", table.alter(change, key.value()));
    }

    private void rename(TableClient table, String name, TableChange other) throws IOException {
        String given = key.value();
        if (!other.changesNothing()) {
            throw LedgerlineException.badRequest("--rename-to goes with no other change. Run two commands.");
        } else if (given == null) {
            table.renameTo(name);
        } else {
            table.renameTo(name, given);
        }
        output.printOutcome(
                Map.of("name", name), "Renamed " + table.name() + " to " + name + ". Its folder stays where it is.\n");
    }
}
