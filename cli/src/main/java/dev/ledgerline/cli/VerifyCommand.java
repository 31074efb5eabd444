package dev.ledgerline.cli;

import static dev.ledgerline.command.Counts.count;

import dev.ledgerline.api.VerifyReport;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.table.Table;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "verify")
final class VerifyCommand implements Callable<Integer> {
    @Mixin
    private UpkeepOptions upkeep = new UpkeepOptions();

    @Mixin
    private OutputOption output = new OutputOption();

    @Override
    public Integer call() throws IOException {
        VerifyReport report = upkeep.run("Verifying", TableClient::verify, Table::verify);
        output.print(report, () -> describe(report));
        return report.problems().isEmpty() ? 0 : ExitCodes.FAILED;
    }

    private static String describe(VerifyReport report) {
        if (report.problems().isEmpty()) {
            return "Version %s is sound: %s, in %s.\n"
                    .formatted(
                            report.version(), count(report.files(), "file"), count(report.objects(), "stored object"));
        }
        return "Version " + report.version() + " has problems:\n"
                + report.problems().stream()
                        .map(problem -> "  " + problem + "\n")
                        .collect(Collectors.joining());
    }
}
