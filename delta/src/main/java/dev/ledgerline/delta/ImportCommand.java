package dev.ledgerline.delta;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.command.Counts;
import dev.ledgerline.command.LocalOptions;
import dev.ledgerline.command.Progress;
import dev.ledgerline.command.StoreOption;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.delta.folder.ParquetFolder;
import dev.ledgerline.delta.iceberg.IcebergSnapshot;
import dev.ledgerline.delta.importer.Advice;
import dev.ledgerline.delta.importer.DeltaImport;
import dev.ledgerline.delta.importer.FileImport;
import dev.ledgerline.delta.importer.FileSource;
import dev.ledgerline.delta.importer.ImportedTable;
import dev.ledgerline.delta.importer.StatisticsRepair;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Adopt a Delta Lake table, an Iceberg table or a folder of Parquet files. The data files stay where they are, and nothing"
                    + " in their folder is changed. The table keeps a hard link to each, or else a copy, since their owner may delete them.",
            "Run it again to pick up what has changed. Once the table has commits of its own, it only follows"
                    + " Delta's OPTIMIZE, and only if it has no such links or copies."
        })
public final class ImportCommand implements Callable<Integer> {
    /** The positions of deleted rows get this part of the heap, which the cache hardly uses in an import. */
    private static final int HEAP_PER_DELETES = 4;

    @Parameters(paramLabel = "TABLE", description = "The table to create, or to bring up to date.")
    private String table = "";

    @ArgGroup(multiplicity = "1")
    private Source from = new Source();

    private static final class Source {
        @Option(
                names = "--from-delta",
                paramLabel = "DIR",
                description = "The folder that holds _delta_log: a directory, or s3://bucket/prefix.")
        private @Nullable String delta;

        @Option(
                names = "--from-iceberg",
                paramLabel = "METADATA_JSON",
                description = "The table's current metadata file, as its catalog names it.")
        private @Nullable String iceberg;

        @Option(
                names = "--from-parquet",
                paramLabel = "DIR",
                description = "A folder of Parquet files. Folders named column=value become partition columns.")
        private @Nullable String parquet;
    }

    @Option(
            names = "--skip",
            paramLabel = "GLOB",
            description = "With --from-parquet, leaves out the files whose paths in DIR match, such as '**.txt'.")
    private List<String> skipped = new ArrayList<>();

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
            description = "Do not copy the files that cannot be linked, as on S3. That saves time and room, but nothing"
                    + " may then delete them, such as Delta's VACUUM. A table that has them all keeps getting them.")
    private boolean noCopies;

    @Mixin
    private final StoreOption store = new StoreOption();

    @Mixin
    private final LocalOptions local = new LocalOptions();

    @Override
    public Integer call() {
        if (from.delta == null && (writerZone != null || mendsStatistics)) {
            throw LedgerlineException.badRequest("--writer-time-zone and --mend-statistics go only with --from-delta.");
        } else if (from.parquet == null && !skipped.isEmpty()) {
            throw LedgerlineException.badRequest("--skip goes only with --from-parquet.");
        }
        try (Resources resources = local.open()) {
            if (from.delta != null) {
                ImportedTable.requireApart(Stores.open(from.delta), Stores.open(store.location()), table);
                if (mendsStatistics) {
                    mendStatistics(from.delta, resources);
                } else {
                    importDelta(from.delta, resources);
                }
            } else if (from.parquet != null) {
                importFiles(
                        new ParquetFolder(Stores.open(from.parquet), skipped, resources.memory()), "files", resources);
            } else {
                long deletesBytes = Runtime.getRuntime().maxMemory() / HEAP_PER_DELETES;
                IcebergSnapshot snapshot = Progress.during(
                        "Reading manifests",
                        () -> new IcebergSnapshot(Objects.requireNonNull(from.iceberg), deletesBytes));
                importFiles(snapshot, "snapshot " + snapshot.snapshotId(), resources);
            }
        }
        return 0;
    }

    private void importFiles(FileSource source, String what, Resources resources) {
        ImportedTable.requireApart(source.root(), Stores.open(store.location()), table);
        Store target = Stores.openChecked(store.location(), resources);
        FileImport.Result result;
        try (ShownPhases phases = new ShownPhases()) {
            result = FileImport.run(source, !noCopies, target, table, resources, phases);
        }
        System.out.printf(
                "Version %d of %s holds the %s's %s: %,d live files (%,d adds and %,d removes now).%n",
                result.version(), table, source.title(), what, result.liveFiles(), result.adds(), result.removes());
        if (result.copies() > 0) {
            System.err.println(
                    "Copied " + Counts.count(result.copies(), "file")
                            + " into the table's folder, since they have deleted rows, other names for a column, or the name of an earlier file.");
        }
        if (result.filesWithoutBounds() > 0) {
            System.err.println(
                    "No condition rules out " + Counts.count(result.filesWithoutBounds(), "file")
                            + " but by partition, since their writer is not known to get statistics right. Packing mends that.");
        }
        if (!result.outlastsSource()) {
            System.err.println(
                    "The table needs its files in " + source.root().location()
                            + ", since it has neither links nor copies. Let nothing delete them, or run this again without --no-copies.");
        }
        if (!source.leftBehind().isEmpty()) {
            System.err.println("The table does not take over " + String.join(", ", source.leftBehind()) + ".");
        }
        advise(result.adds(), target, source.identifiers(), resources);
    }

    private void advise(long adds, Store target, List<String> identifiers, Resources resources) {
        if (adds > 0) {
            System.err.print(Advice.of(target, table, identifiers, resources));
        }
    }

    private void importDelta(String source, Resources resources) {
        Store target = Stores.openChecked(store.location(), resources);
        DeltaImport.Result result;
        try (Progress progress = Progress.start("Importing", 0, "actions")) {
            result = DeltaImport.run(
                    Stores.open(source), writerZone, !noCopies, target, table, resources, progress::add);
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
        advise(result.adds(), target, List.of(), resources);
    }

    private void mendStatistics(String source, Resources resources) {
        StatisticsRepair.Result result = StatisticsRepair.run(
                Stores.open(source).location(), Stores.openChecked(store.location(), resources), table, resources);
        System.out.printf(
                "Version %d of %s renews the statistics of %,d imported files.%n",
                result.version(), table, result.files());
    }

    private static final class ShownPhases implements FileImport.Phases, AutoCloseable {
        private Progress current = Progress.start("Importing");

        @Override
        public LongConsumer begin(String work, long files) {
            current.close();
            current = Progress.start(work, files, "files");
            return current::add;
        }

        @Override
        public void close() {
            current.close();
        }
    }
}
