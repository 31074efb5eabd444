package dev.ledgerline.delta;

import dev.ledgerline.command.LocalOptions;
import dev.ledgerline.command.Progress;
import dev.ledgerline.command.StoreOption;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.delta.importer.DeltaImport;
import dev.ledgerline.delta.importer.StatisticsRepair;
import java.time.ZoneId;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Adopt the newest version of a Delta Lake table. Its data files stay where they are, and nothing in its"
                    + " folder is changed. The table keeps a hard link to each, or else a copy, since Delta's VACUUM may delete them.",
            "Run it again to pick up newer Delta commits. Once the table has commits of its own, it only follows"
                    + " Delta's OPTIMIZE, and only if it has no such links or copies."
        })
public final class ImportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "TABLE", description = "The table to create, or to bring up to date.")
    private String table = "";

    @Option(
            names = "--from-delta",
            paramLabel = "DIR",
            required = true,
            description = "The folder that holds _delta_log: a directory, or s3://bucket/prefix.")
    private String source = "";

    @Option(
            names = "--writer-time-zone",
            paramLabel = "ZONE",
            description = "The time zone in which the table was written, such as Europe/Oslo or UTC. Needed only for"
                    + " timestamp partition values without an offset.")
    private @Nullable ZoneId writerZone;

    @Option(
            names = "--mend-statistics",
            description =
                    "Import nothing, but drop or widen the doubtful statistics of the files that were imported before.")
    private boolean mendsStatistics;

    @Option(
            names = "--no-copies",
            description = "Do not copy the files that cannot be linked, as on S3. That saves time and room, but Delta's"
                    + " OPTIMIZE and VACUUM must then never run again. A table that has them all keeps getting them.")
    private boolean noCopies;

    @Mixin
    private final StoreOption store = new StoreOption();

    @Mixin
    private final LocalOptions local = new LocalOptions();

    @Override
    public Integer call() {
        DeltaImport.requireApart(Stores.open(source), Stores.open(store.location()), table);
        if (mendsStatistics) {
            return mendStatistics();
        }
        DeltaImport.Result result;
        try (Resources resources = local.open();
                Progress progress = Progress.start("Importing", 0, "actions")) {
            result = DeltaImport.run(
                    Stores.open(source),
                    writerZone,
                    !noCopies,
                    Stores.openChecked(store.location(), resources),
                    table,
                    resources,
                    progress::add);
        }
        System.out.printf(
                "Version %d of %s holds Delta version %d: %,d live files (%,d adds and %,d removes now).%n",
                result.version(), table, result.deltaVersion(), result.liveFiles(), result.adds(), result.removes());
        if (!result.outlastsVacuum()) {
            System.err.println(
                    "The table needs its files in " + source + ", since it has neither links nor copies."
                            + " Once Delta's writers have stopped, stop its OPTIMIZE and VACUUM too. If they have run, run this import again.");
        }
        if (!result.unenforcedRules().isEmpty()) {
            System.err.println("Ledgerline does not apply these rules and settings of the Delta table: "
                    + String.join(", ", result.unenforcedRules())
                    + ". Your writers must keep the rules, and 'ledgerline alter' changes Ledgerline's own settings.");
        }
        return 0;
    }

    private int mendStatistics() {
        try (Resources resources = local.open()) {
            StatisticsRepair.Result result = StatisticsRepair.run(
                    Stores.open(source).location(), Stores.openChecked(store.location(), resources), table, resources);
            System.out.printf(
                    "Version %d of %s renews the statistics of %,d imported files.%n",
                    result.version(), table, result.files());
        }
        return 0;
    }
}
