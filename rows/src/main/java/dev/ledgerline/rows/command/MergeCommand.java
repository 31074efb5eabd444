package dev.ledgerline.rows.command;

import static dev.ledgerline.command.Counts.count;

import dev.ledgerline.command.ColumnNames;
import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.rewrite.RewriteReport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "merge")
final class MergeCommand extends RowsCommand {
    @Option(
            names = "--source",
            required = true,
            paramLabel = "FILE",
            description = "Parquet, CSV or JSON Lines. Fields that a row leaves out keep their values.")
    private Path source = Path.of("");

    @Option(names = "--on", required = true, paramLabel = "COLUMNS", description = "The key.")
    private List<String> keys = new ArrayList<>();

    @Mixin
    private ClauseFlags clauses = new ClauseFlags();

    @Mixin
    private TextFlags text = new TextFlags();

    @Mixin
    private RewriteFlags rewrite = new RewriteFlags();

    @Override
    String run(Rows rows, String table, @Nullable String author) {
        RewriteReport report = rows.merge(
                table, source, ColumnNames.of(keys), clauses.clauses(), text.options(), rewrite.options(author));
        String deleted = report.deletedRows() == 0 ? "" : ", deleted " + count(report.deletedRows(), "row");
        return RewriteFlags.describe(
                report,
                "updated " + count(report.matchedRows() - report.deletedRows(), "row") + deleted + " and inserted "
                        + count(report.insertedRows(), "row"));
    }
}
