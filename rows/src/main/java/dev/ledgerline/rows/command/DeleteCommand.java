package dev.ledgerline.rows.command;

import static dev.ledgerline.command.Counts.count;

import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.rewrite.RewriteReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "delete")
final class DeleteCommand extends RowsCommand {
    @Option(
            names = "--where",
            required = true,
            paramLabel = "SQL",
            description = "The rows to delete, in DuckDB's SQL.")
    private String where = "";

    @Mixin
    private RewriteFlags rewrite = new RewriteFlags();

    @Override
    String run(Rows rows, String table, @Nullable String author) {
        RewriteReport report = rows.delete(table, where, rewrite.options(author));
        return RewriteFlags.describe(report, "deleted " + count(report.matchedRows(), "row"));
    }
}
