package dev.ledgerline.cli;

import static dev.ledgerline.command.Counts.count;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.VerifyReport;
import dev.ledgerline.client.TableClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "verify")
final class VerifyCommand implements Callable<Integer> {
    @Mixin
    private UpkeepOptions upkeep = new UpkeepOptions();

    @Mixin
    private OutputOption output = new OutputOption();

    @Option(
            names = "--data",
            description = "Also read every data file, and compare it with its entry: size, types, statistics and keys.")
    private boolean data;

    /** The coordinator's report, with the data files' problems if they were read. */
    record Report(
            long version,
            long files,
            long objects,
            boolean dataFilesRead,
            List<String> problems,
            List<String> notices,
            List<String> olderVersions) {}

    @Override
    public Integer call() throws IOException {
        Report report = upkeep.run(
                "Verifying",
                table -> againIfExpired(() -> verifyRemotely(table)),
                table -> againIfExpired(() -> withData(
                        table.verify(),
                        version -> DataVerifier.findingsOf(table, version),
                        () -> OlderFiles.of(table))));
        output.print(
                report,
                () -> describe(report)
                        + listed("Some files are kept from other engines:", report.notices())
                        + listed("Not every older version can be read:", report.olderVersions()));
        return report.problems().isEmpty() ? 0 : ExitCodes.FAILED;
    }

    /** A check that outlasts the retention twice will not succeed. */
    private static Report againIfExpired(Supplier<Report> check) {
        try {
            return check.get();
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.VERSION_EXPIRED) {
                throw e;
            }
            return check.get();
        }
    }

    private Report verifyRemotely(TableClient named) {
        TableClient table = data ? named.withId(named.describe().id()) : named;
        return withData(table.verify(), version -> DataVerifier.findingsOf(table, version), () -> OlderFiles.of(table));
    }

    /** A damaged log may list the wrong files, so its problems come first. */
    private Report withData(VerifyReport log, LongFunction<DataVerifier.Findings> ofData, Supplier<OlderFiles> older) {
        boolean reads = data && log.problems().isEmpty();
        DataVerifier.Findings found =
                reads ? ofData.apply(log.version()) : new DataVerifier.Findings(log.problems(), List.of());
        List<String> olderVersions =
                reads ? older.get().lossBefore(log.version()).stream().toList() : List.of();
        return new Report(
                log.version(), log.files(), log.objects(), reads, found.problems(), found.notices(), olderVersions);
    }

    private static String describe(Report report) {
        if (report.problems().isEmpty()) {
            String sound = report.dataFilesRead()
                    ? "Version %s is sound: %s, in %s. Every data file agrees with its entry.\n"
                    : "Version %s is sound as far as its log goes: %s, in %s. The data files were not opened; --data checks them.\n";
            return sound.formatted(
                    report.version(), count(report.files(), "file"), count(report.objects(), "stored object"));
        }
        return listed("Version " + report.version() + " has problems:", report.problems());
    }

    private static String listed(String heading, List<String> lines) {
        return lines.isEmpty() ? "" : lines.stream().collect(Collectors.joining("\n  ", heading + "\n  ", "\n"));
    }
}
