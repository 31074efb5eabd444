package dev.ledgerline.cli;

import static dev.ledgerline.command.Counts.count;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.VacuumReport;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.command.Progress;
import dev.ledgerline.command.StandardOutput;
import java.io.BufferedOutputStream;
import java.io.PrintStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "vacuum")
final class VacuumCommand extends TableCommand {
    private static final int BUFFER_BYTES = 64 << 10;

    @Option(names = "--dry-run", description = "List the files that would be deleted, and delete nothing.")
    private boolean dryRun;

    @Override
    void run(TableClient table) {
        if (dryRun) {
            PrintStream out = new PrintStream(new BufferedOutputStream(System.out, BUFFER_BYTES), false, UTF_8);
            VacuumReport report;
            try {
                report = table.vacuum(true, out::println);
            } finally {
                out.flush();
            }
            System.err.println("Would delete " + count(report.files(), "file") + ".");
            return;
        }
        VacuumReport report;
        try (Progress progress = Progress.start("Vacuuming", 0, "files")) {
            report = table.vacuum(false, path -> progress.add(1));
        }
        StandardOutput.printOutcome("Deleted " + count(report.files(), "file") + ".\n");
    }
}
