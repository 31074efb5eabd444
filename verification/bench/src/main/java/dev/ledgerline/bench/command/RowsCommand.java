package dev.ledgerline.bench.command;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.bench.rows.DailyWork;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "rows",
        sortOptions = false,
        abbreviateSynopsis = true,
        usageHelpWidth = 120,
        description = "Append, query, merge, delete, optimize and vacuum real Parquet files, beside plain DuckDB.")
final class RowsCommand extends ReportingCommand {
    private static final int FEWEST_FILES = 2_000;
    private static final int MOST_FILES = 1_000_000;

    @Option(
            names = "--files",
            paramLabel = "N",
            converter = Count.class,
            description = "Small files, 16 kB of disk each (default: 100k).")
    private long files = 100_000;

    @Option(names = "--workers", paramLabel = "N", description = "Worker processes (default: ${DEFAULT-VALUE}).")
    private int workers = 2;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() {
        if (files < FEWEST_FILES || files > MOST_FILES) {
            throw LedgerlineException.badRequest("--files must be from " + FEWEST_FILES + " to " + MOST_FILES + ".");
        }
        return exitCode(DailyWork.run(cluster.scratch(), cluster.settings(), (int) files, workers, out()));
    }
}
