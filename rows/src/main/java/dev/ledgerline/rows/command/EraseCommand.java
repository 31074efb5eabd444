package dev.ledgerline.rows.command;

import dev.ledgerline.api.ErasureStep;
import dev.ledgerline.command.Counts;
import dev.ledgerline.command.Period;
import dev.ledgerline.command.Progress;
import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.rewrite.Erase;
import java.time.Duration;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "erase",
        description = {
            "Delete the rows that match a condition, and remove every copy of them from the table's files, its log and the coordinators' disks.",
            "All earlier versions are given up. It needs an admin's rights, and may be killed and run again."
        })
final class EraseCommand extends RowsCommand {
    @Option(names = "--where", required = true, paramLabel = "SQL", description = "The rows to erase, in DuckDB's SQL.")
    private String where = "";

    @Option(
            names = "--wait",
            paramLabel = "PERIOD",
            converter = Period.class,
            description =
                    "How long to wait for a merge, a backup or a writer that holds an earlier version (default: 90s).")
    private Duration patience = ErasureStep.DEFAULT_PATIENCE;

    @Mixin
    private RewriteFlags rewrite = new RewriteFlags();

    @Override
    String run(Rows rows, String table, @Nullable String author) {
        Erase.Report report =
                Progress.during("Erasing", () -> rows.erase(table, where, rewrite.options(author), patience));
        StringJoiner lines = new StringJoiner("\n");
        lines.add(
                "Erased %s. Rewrote %s, and deleted %s. The table now begins at version %d, and no copy is left in it."
                        .formatted(
                                Counts.count(report.deletedRows(), "row"),
                                Counts.count(report.rewrittenFiles(), "file"),
                                Counts.count(report.deletedFiles() + report.discardedFiles(), "file"),
                                report.store().version()));
        lines.add("Out of reach:");
        report.store().outOfReach().forEach(place -> lines.add("- " + place));
        return lines.toString();
    }

    @Override
    String adviceInDoubt(String table) {
        return "Run the command again.";
    }
}
