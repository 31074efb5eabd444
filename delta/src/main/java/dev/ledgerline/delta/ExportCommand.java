package dev.ledgerline.delta;

import dev.ledgerline.command.AtOptions;
import dev.ledgerline.command.LocalOptions;
import dev.ledgerline.command.Progress;
import dev.ledgerline.command.StoreOption;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.delta.exporter.DeltaExport;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write one version as a Delta Lake log over the same data files.")
public final class ExportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "TABLE", description = "The table to export.")
    private String table = "";

    @Option(
            names = "--to-delta",
            paramLabel = "DIR",
            required = true,
            description = "The folder to put _delta_log in: a directory, or s3://bucket/prefix.")
    private String target = "";

    @Mixin
    private final StoreOption store = new StoreOption();

    @Mixin
    private final AtOptions version = new AtOptions();

    @Mixin
    private final LocalOptions local = new LocalOptions();

    @Override
    public Integer call() {
        DeltaExport.Result result;
        try (Resources resources = local.open();
                Progress progress = Progress.start("Exporting", 0, "files")) {
            result = DeltaExport.run(
                    Stores.open(store.location(), resources),
                    table,
                    version.at(),
                    Stores.open(target),
                    resources,
                    progress::add);
        }
        System.out.printf(
                "Exported version %d of %s to %s: %,d files.%n", result.version(), table, target, result.files());
        result.notices().forEach(System.err::println);
        result.filterAdvice().forEach(System.err::println);
        return 0;
    }
}
