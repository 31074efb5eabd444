package dev.ledgerline.rows.command;

import static dev.ledgerline.command.Counts.count;

import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.command.ColumnNames;
import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.append.AppendReport;
import dev.ledgerline.rows.duck.Sql;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "append")
final class AppendCommand extends RowsCommand {
    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "FILE",
            description = "Parquet, CSV or JSON Lines. A missing table is created from the first.")
    private List<String> files = new ArrayList<>();

    @Option(names = "--partition-by", paramLabel = "COLUMNS", description = "Partitions a new table.")
    private List<String> partitionBy = new ArrayList<>();

    @Option(
            names = "--type",
            paramLabel = "COLUMN=TYPE",
            description = "A column's type in a new table, such as 'price=decimal(12,2)'.")
    private List<String> types = new ArrayList<>();

    @Option(names = "--register", description = "Commit Parquet files under the table's folder as they are.")
    private boolean register;

    @ArgGroup(exclusive = false)
    private @Nullable Batch batch;

    @Mixin
    private TextFlags text = new TextFlags();

    private static final class Batch {
        @Option(
                names = "--app",
                required = true,
                paramLabel = "NAME",
                description = "A writer that numbers its batches.")
        private String app = "";

        @Option(
                names = "--epoch",
                required = true,
                paramLabel = "N",
                description = "This batch's number. One at or below the writer's last changes nothing.")
        private long epoch;
    }

    @Override
    String run(Rows rows, String table, @Nullable String author) {
        CommitOptions commit = CommitOptions.NONE.withAuthor(author);
        AppendOptions options = new AppendOptions(
                text.options(),
                ColumnNames.of(partitionBy),
                chosenTypes(),
                batch == null ? commit : commit.withEpoch(batch.app, batch.epoch));
        return describe(
                table,
                register
                        ? rows.register(table, files, options)
                        : rows.append(table, files.stream().map(Path::of).toList(), options));
    }

    private Map<String, DataType> chosenTypes() {
        Map<String, DataType> chosen = new LinkedHashMap<>();
        for (String choice : types) {
            int equals = choice.lastIndexOf('=');
            if (equals < 0) {
                throw LedgerlineException.badRequest(
                        "--type takes a column and its type, such as zip=string, not '" + choice + "'.");
            }
            String type = choice.substring(equals + 1).replace(" ", "").toLowerCase(Locale.ROOT);
            chosen.put(ColumnNames.name(choice.substring(0, equals)), DataType.parse(type));
        }
        return chosen;
    }

    private String describe(String table, AppendReport report) {
        if (report.repeated()) {
            return "Skipped: this epoch, or a later one, was appended before. The table is unchanged at version "
                    + report.version() + ".";
        }
        List<String> lines = new ArrayList<>();
        TableDefinition created = report.created();
        if (created != null) {
            lines.add("Created %s (%s)."
                    .formatted(table, Sql.list(created.schema(), column -> column.name() + " " + column.type())));
        }
        if (report.rows() == 0) {
            lines.add("There were no rows to append. The table is at version " + report.version() + ".");
            return String.join("\n", lines);
        }
        lines.add("Version %s: appended %s in %s."
                .formatted(report.version(), count(report.rows(), "row"), count(report.files(), "file")));
        Map<String, List<String>> absent = new LinkedHashMap<>();
        report.filesLacking()
                .forEach((column, lacking) -> absent.computeIfAbsent(nameOf(lacking), name -> new ArrayList<>())
                        .add(column));
        absent.forEach((where, columns) ->
                lines.add("Not in %s, and so null: %s.".formatted(where, String.join(", ", columns))));
        return String.join("\n", lines);
    }

    private String nameOf(List<String> some) {
        if (some.size() == files.size()) {
            return "the input";
        }
        return some.get(0) + (some.size() == 1 ? "" : " and " + count(some.size() - 1, "more file"));
    }

    @Override
    String adviceInDoubt(String table) {
        return batch != null
                ? "Run the same command again, which appends this epoch at most once."
                : super.adviceInDoubt(table) + " With --app and --epoch, a repeat is always harmless.";
    }
}
