package dev.ledgerline.bench.command;

import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.load.Growth;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.model.Windows;
import dev.ledgerline.bench.parts.Timing;
import dev.ledgerline.client.LedgerlineClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "grow", description = "Build a table like synth's through commits to a running coordinator.")
final class GrowCommand extends FleetCommands.Remote {
    @Option(
            names = "--files",
            paramLabel = "N",
            required = true,
            converter = Count.class,
            description = "Live files at the end, such as 10M.")
    private long files;

    @Option(
            names = "--files-per-commit",
            paramLabel = "N",
            description = "Files that each commit adds (default: ${DEFAULT-VALUE}).")
    private int filesPerCommit = 5_000;

    @Mixin
    private ShapeOptions shape = new ShapeOptions();

    @Override
    public Integer call() {
        TableSpec spec = shape.spec(files).grownBy(filesPerCommit);
        try (LedgerlineClient client = coordinators.connect()) {
            double seconds = Timing.seconds(() -> Growth.grow(spec, client, table));
            Lines.print(
                    out(),
                    "Grew %s to %,d live files in %,d commits and %.1f s",
                    table,
                    spec.files(),
                    new Windows(spec).lastVersion(),
                    seconds);
        }
        return 0;
    }
}
