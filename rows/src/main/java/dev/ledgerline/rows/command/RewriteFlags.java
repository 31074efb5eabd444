package dev.ledgerline.rows.command;

import static dev.ledgerline.command.Counts.count;

import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.rewrite.RewriteReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Mixed into {@code merge}, {@code update} and {@code delete}. */
final class RewriteFlags {
    @Option(names = "--serializable", description = "Start again if an append adds rows that may match meanwhile.")
    private boolean serializable;

    @Option(names = "--tasks", paramLabel = "N", description = "Cut the work into N tasks (by default, by its size).")
    private int tasks;

    @Option(names = "--workers-only", description = "Leave every task to workers, and wait for them.")
    private boolean workersOnly;

    RewriteOptions options(@Nullable String author) {
        return new RewriteOptions(serializable, tasks, workersOnly, author);
    }

    static String describe(RewriteReport report, String change) {
        if (report.changesNothing()) {
            return "No row matched. The table is unchanged at version " + report.version() + ".";
        }
        return "Version %s: %s. Rewrote %s of %s."
                .formatted(
                        report.version(),
                        change,
                        count(report.rewrittenFiles(), "file"),
                        count(report.plannedFiles(), "candidate"));
    }
}
