package dev.ledgerline.rows.command;

import static dev.ledgerline.command.Counts.count;

import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.rewrite.Assignment;
import dev.ledgerline.rows.rewrite.RewriteReport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "update")
final class UpdateCommand extends RowsCommand {
    @Option(
            names = "--set",
            required = true,
            paramLabel = "'COLUMN = SQL'",
            description = "A new value, in DuckDB's SQL. Repeat the option for each column.")
    private List<String> set = new ArrayList<>();

    @Option(
            names = "--where",
            required = true,
            paramLabel = "SQL",
            description = "The rows to update, in DuckDB's SQL.")
    private String where = "";

    @Mixin
    private RewriteFlags rewrite = new RewriteFlags();

    @Override
    String run(Rows rows, String table, @Nullable String author) {
        RewriteReport report =
                rows.update(table, set.stream().map(Assignment::parse).toList(), where, rewrite.options(author));
        return RewriteFlags.describe(report, "updated " + count(report.matchedRows(), "row"));
    }
}
