package dev.ledgerline.rows.command;

import static dev.ledgerline.command.Counts.count;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.command.ByteSize;
import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.rewrite.OptimizeReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "optimize")
final class OptimizeCommand extends RowsCommand {
    @Option(names = "--where", paramLabel = "SQL", description = "Only the files that this condition cannot rule out.")
    private @Nullable String where;

    @Option(
            names = "--target-size",
            paramLabel = "SIZE",
            converter = ByteSize.class,
            description =
                    "How many bytes of small files go into one (the table's, or 128MiB). Files under half of it are small.")
    private @Nullable Long targetBytes;

    @Override
    String run(Rows rows, String table, @Nullable String author) {
        OptimizeReport report = targetBytes == null
                ? rows.optimize(table, where, author)
                : rows.optimize(table, where, targetBytes, author);
        if (report.packedFiles() == 0 && report.contestedFiles() > 0) {
            throw LedgerlineException.conflict(
                    "Packed nothing, because other work was using " + count(report.contestedFiles(), "small file")
                            + ". Run it again; 'ledgerline merges " + table + "' lists the merges that are open.",
                    report.version());
        }
        String done = report.packedFiles() == 0
                ? "There was nothing to pack at version " + report.version() + "."
                : "Version %s: packed %s into %s."
                        .formatted(
                                report.version(),
                                count(report.packedFiles(), "file"),
                                count(report.newFiles(), "file"));
        return report.contestedFiles() == 0
                ? done
                : done + " Left " + count(report.contestedFiles(), "file") + " that other work was using.";
    }
}
