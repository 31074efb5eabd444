package dev.ledgerline.bench.synth;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.api.schema.TableProperties;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.model.Arrivals;
import dev.ledgerline.bench.model.Column;
import dev.ledgerline.bench.model.Columns;
import dev.ledgerline.bench.model.FileNumbers;
import dev.ledgerline.bench.model.Hashes;
import dev.ledgerline.bench.model.Journeys;
import dev.ledgerline.bench.model.Shipments;
import dev.ledgerline.bench.model.TableSpec;
import dev.ledgerline.bench.model.Windows;
import dev.ledgerline.bench.model.Windows.Window;
import dev.ledgerline.command.Progress;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.index.Indexes;
import dev.ledgerline.core.log.replay.CompactionPolicy;
import dev.ledgerline.core.log.replay.Listing;
import dev.ledgerline.core.log.snapshot.Rows;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.TableSeeder;
import dev.ledgerline.core.upkeep.indexing.IndexJob;
import dev.ledgerline.core.upkeep.indexing.IndexedColumn;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Writes a whole synthetic table: its {@link Windows} in parallel, then their commits in order, ending now. */
public final class Synthesizer {
    /** Well beyond the history, so that no removal record expires while the table is in use. */
    public static final Duration RETENTION = Duration.ofDays(60);

    /** A generator's batch, and a run writer with the part that it is building. */
    private static final long WRITER_BYTES = 192L << 20;

    /** Twice its size, since a pass of the sort holds its input and its output. */
    private static final int SPILLED_BYTES_PER_KEY = 10;

    private final Shipments table;
    private final Windows windows;
    private final List<IndexedColumn> indexed;
    private final LongConsumer progress;
    private final Instant createdAt =
            Instant.now().minus(Duration.ofDays(Arrivals.DAYS)).minusSeconds(60);

    private Synthesizer(TableSpec spec, List<String> indexed, LongConsumer progress) {
        this.indexed = IndexedColumn.declaredIn(spec.definition().withIndexColumns(indexed));
        this.table = new Shipments(spec);
        this.windows = new Windows(spec);
        this.progress = progress;
    }

    /** The size that compaction gives the largest runs of a table with this many live files. */
    public static int runRows(long files) {
        return CompactionPolicy.largestRunRows(files);
    }

    /** The columns that the analysts' plans lead a table to adopt. */
    public static List<String> queriedColumns(TableSpec spec) {
        return Stream.of(Columns.SHIPMENT_ID, Columns.EVENT_TIME, Columns.WEIGHT_KG, Columns.TRACKING_NO)
                .filter(new Shipments(spec)::has)
                .map(spec.schema()::counterpart)
                .filter(column -> !column.equals(spec.keyColumn()))
                .map(Column::name)
                .toList();
    }

    /** With the indexes of a table that has been serving the analysts. */
    public static void write(TableSpec spec, String store, String name, Duration retention, Resources resources) {
        write(spec, queriedColumns(spec), Crew.ALONE, store, name, retention, resources);
    }

    public static void write(
            TableSpec spec,
            List<String> indexed,
            Crew crew,
            String store,
            String name,
            Duration retention,
            Resources resources) {
        long rows = (spec.rows() + spec.removed()) / crew.shards();
        try (Progress progress = Progress.start("Writing " + name, rows, "rows")) {
            Store root = Stores.open(store, resources);
            Synthesizer synthesizer = new Synthesizer(spec, indexed, progress::add);
            if (crew.commits()) {
                synthesizer.write(crew, root, name, retention, resources);
                new Inventory(root, name).take();
            } else {
                synthesizer.help(crew, root, name, resources);
            }
        }
    }

    private void write(Crew crew, Store root, String name, Duration retention, Resources resources) {
        TableDefinition definition = table.spec()
                .definition()
                .withRetention(retention)
                .withProperties(Map.of(TableProperties.REQUIRE_FILES, "false"));
        TableSeeder seeder = TableSeeder.create(root, resources, name, definition, createdAt);
        Store folder = Catalog.placementOf(root, name).folder(root);
        crew.begin(folder, job(), seeder.bornSlot());
        try (Threads threads = threads(root, resources)) {
            Map<Integer, Future<WindowRuns>> own = start(crew, threads, root, name, seeder.bornSlot(), resources);
            WindowRuns previous = WindowRuns.NONE;
            for (int index = 0; index < windows.all().size(); index++) {
                Future<WindowRuns> written = own.get(index);
                WindowRuns next = written == null ? crew.collect(folder, index) : Threads.await(written);
                commit(previous, next, windows.all().get(index).to(), seeder);
                previous = next;
            }
            commit(previous, WindowRuns.NONE, table.spec().rows(), seeder);
        }
        seeder.adopt(indexed);
        seeder.finish();
        crew.end(folder);
    }

    private void help(Crew crew, Store root, String name, Resources resources) {
        long bornSlot = crew.join(root, name, job());
        Store folder = Catalog.placementOf(root, name).folder(root);
        try (Threads threads = threads(root, resources)) {
            start(crew, threads, root, name, bornSlot, resources)
                    .forEach((index, written) -> crew.handIn(folder, index, Threads.await(written)));
        }
    }

    private String job() {
        return table.spec() + " with the indexes "
                + indexed.stream().map(IndexedColumn::id).toList();
    }

    private Threads threads(Store root, Resources resources) {
        return new Threads("synth", threadCount(root, resources.disk().capBytes()));
    }

    /** This shard's windows, in order. */
    private Map<Integer, Future<WindowRuns>> start(
            Crew crew, Threads threads, Store root, String name, long bornSlot, Resources resources) {
        // Without a cache, which would fill the local disk with what is not read again.
        Runs runs = new Runs(Catalog.placementOf(root, name).logFolder(Stores.open(root.location())), resources);
        Storage cached = Storage.in(Catalog.placementOf(root, name).logFolder(root), resources);
        Map<Integer, Future<WindowRuns>> written = new TreeMap<>();
        IntStream.range(0, windows.all().size()).filter(crew::writes).forEach(index -> {
            Window window = windows.all().get(index);
            written.put(
                    index,
                    threads.submit(
                            () -> index(writeRuns(window, new RunGenerator(table, runs, bornSlot, progress)), cached)));
        });
        return written;
    }

    private void commit(WindowRuns previous, WindowRuns next, long position, TableSeeder seeder) {
        Instant time = createdAt.plusMillis(table.arrivals().arrivalMillis(position) - Arrivals.START_MILLIS);
        List<RunRef> removes = Stream.concat(previous.deadRows().stream(), next.dropped().stream())
                .toList();
        seeder.commit(
                new Change(next.adds(), removes, true, Hashes.of(table.spec().seed(), position)),
                previous.deadPositions(),
                time);
    }

    private WindowRuns writeRuns(Window window, RunGenerator generator) {
        List<RunRef> dropped = generator.removes(sorted(droppedFiles(window)));
        long[] files = sorted(LongStream.range(window.from(), window.to()));
        List<RunRef> adds = generator.adds(files);
        int[] dead = IntStream.range(0, files.length)
                .filter(row -> table.isDeadRow(files[row]))
                .toArray();
        return new WindowRuns(
                adds,
                generator.removes(
                        Arrays.stream(dead).mapToLong(row -> files[row]).toArray()),
                dead.length == 0 ? List.of() : List.of(new Rows(adds.get(0).id(), RoaringBitmap.bitmapOf(dead))),
                dropped);
    }

    private WindowRuns index(WindowRuns written, Storage storage) {
        for (RunRef run : written.adds()) {
            if (Indexes.areStored(run)) {
                indexed.forEach(column -> new IndexJob(run, column.id())
                        .perform(storage, table.spec().definition()));
                // Drops the run's blocks from the local disk.
                Listing.of(storage.store(), run.id().objectName("")).forEach(storage.store()::distrust);
            }
        }
        return written;
    }

    private static LongStream droppedFiles(Window window) {
        long positions = window.to() - window.from();
        return LongStream.range(0, window.droppedFiles())
                .map(file -> FileNumbers.dropped(window.from() + file % positions, file / positions));
    }

    private long[] sorted(LongStream numbers) {
        return PathOrder.sorted(numbers.toArray(), table.names());
    }

    /** One for each core, and another while that waits for a remote store; or as many as half the heap and the spill cap hold. */
    private int threadCount(Store store, long spillCapBytes) {
        long mostFiles = windows.all().stream()
                .mapToLong(window -> Math.max(window.to() - window.from(), window.droppedFiles()))
                .max()
                .orElseThrow();
        long fitting = Runtime.getRuntime().maxMemory() / 2 / (WRITER_BYTES + mostFiles * PathOrder.BYTES_PER_FILE);
        if (table.keyColumn() != null) {
            fitting = Math.min(fitting, spillCapBytes / (mostFiles * Journeys.IDS_PER_FILE * SPILLED_BYTES_PER_KEY));
        }
        return (int) Math.max(
                1, Math.min(fitting, Runtime.getRuntime().availableProcessors() * (store.isRemote() ? 2L : 1L)));
    }
}
