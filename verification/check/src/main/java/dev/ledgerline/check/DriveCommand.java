package dev.ledgerline.check;

import dev.ledgerline.check.history.Recorder;
import dev.ledgerline.check.load.Crowd;
import dev.ledgerline.check.load.Load;
import dev.ledgerline.check.load.LoadOptions;
import dev.ledgerline.check.load.Target;
import dev.ledgerline.check.load.Tokens;
import dev.ledgerline.check.process.Limits;
import dev.ledgerline.check.process.ReportedUsage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drive", description = "Record the load against running coordinators, while you cause the faults.")
final class DriveCommand implements Callable<Integer> {
    @Mixin
    LoadOptions load = new LoadOptions();

    @Mixin
    Limits limits = new Limits();

    @Parameters(arity = "1..*", paramLabel = "URL", description = "The coordinators.")
    List<String> coordinators = List.of();

    @Option(names = "--token-file", required = true, description = "The coordinators' file, with a token of each role.")
    Path tokenFile = Path.of("");

    @Option(names = "--history", description = "The new file to record in (${DEFAULT-VALUE}).")
    Path history = Path.of("history.jsonl");

    @Option(names = "--table", description = "The table to create (${DEFAULT-VALUE}).")
    String table = "checked";

    @Option(
            names = "--store",
            description =
                    "The store's directory, if it can be reached: data files are then written for vacuum to delete.")
    Optional<Path> store = Optional.empty();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Tokens tokens = Tokens.from(tokenFile);
        try (Recorder recorder = new Recorder(history)) {
            List<ReportedUsage> gauges = coordinators.stream()
                    .map(url -> new ReportedUsage(url, tokens.read(), recorder))
                    .toList();
            Crowd sampling = new Crowd();
            gauges.forEach(gauge -> sampling.add(500, gauge::sample));
            try {
                new Load(load, new Target(coordinators, tokens, table, store), recorder)
                        .run(duration -> Thread.sleep(duration.toMillis()));
            } finally {
                sampling.stop();
            }
            gauges.forEach(gauge -> gauge.usage(limits).forEach(recorder::add));
        }
        return 0;
    }
}
