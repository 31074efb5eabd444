package dev.ledgerline.delta;

import com.fasterxml.jackson.databind.JsonNode;
import dev.ledgerline.api.At;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.action.ActionWriter;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.action.StatsColumns;
import dev.ledgerline.core.backup.Backup;
import dev.ledgerline.core.backup.ContentCheck;
import dev.ledgerline.core.backup.Copier;
import dev.ledgerline.core.backup.CopyReport;
import dev.ledgerline.core.backup.Meter;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.View;
import dev.ledgerline.delta.exporter.DeltaExport;
import dev.ledgerline.delta.folder.ParquetFolder;
import dev.ledgerline.delta.importer.Advice;
import dev.ledgerline.delta.importer.DeltaImport;
import dev.ledgerline.delta.importer.FileImport;
import dev.ledgerline.delta.importer.FileSource;
import dev.ledgerline.delta.importer.StatisticsRepair;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** A store with one table, and the memory of the smallest process. Closing it fails the test on a leak. */
final class Workspace implements AutoCloseable {
    static final String TABLE = "t";

    private final TestResources test = TestResources.create(100 << 20);
    private final Path folder;
    private final Store store;
    private List<String> notices = List.of();

    Workspace(Path folder) {
        this(folder, Stores.open(folder.resolve("store").toString()));
    }

    Workspace(Path folder, Store store) {
        this.folder = folder;
        this.store = store;
    }

    Path tableFolder() {
        return Path.of(store.location(), TABLE);
    }

    DeltaImport.Result importFrom(Path delta) {
        return importFrom(delta, null);
    }

    DeltaImport.Result importFrom(Path delta, ZoneId writerZone) {
        return importFrom(delta, writerZone, count -> {});
    }

    DeltaImport.Result importFrom(Path delta, ZoneId writerZone, LongConsumer progress) {
        return DeltaImport.run(
                Stores.open(delta.toString()), writerZone, true, store, TABLE, test.resources(), progress);
    }

    DeltaImport.Result importFrom(Store delta, boolean mayCopy) {
        return importFrom(delta, mayCopy, count -> {});
    }

    DeltaImport.Result importFrom(Store delta, boolean mayCopy, LongConsumer progress) {
        return DeltaImport.run(delta, null, mayCopy, store, TABLE, test.resources(), progress);
    }

    FileImport.Result importFrom(FileSource source) {
        return importFrom(source, phase -> {});
    }

    FileImport.Result importFrom(FileSource source, Consumer<String> beforePhase) {
        return FileImport.run(source, true, store, TABLE, test.resources(), (phase, files) -> {
            beforePhase.accept(phase);
            return count -> {};
        });
    }

    FileImport.Result importWithoutCopies(FileSource source) {
        return FileImport.run(source, false, store, TABLE, test.resources(), (phase, files) -> count -> {});
    }

    ParquetFolder folder(Store root, String... skipped) {
        return new ParquetFolder(root, List.of(skipped), test.resources().memory());
    }

    String advice() {
        return Advice.of(store, TABLE, List.of(), test.resources());
    }

    CopyReport backUp(ContentCheck check) {
        return withLedger(ledger -> {
            Copier copier = new Copier(Stores::open, test.resources(), check, Meter.NONE);
            Backup backup = new Backup(
                    Stores.open(folder.resolve("backups").toString()), copier, new Backup.Options(false, false));
            return backup.run(ledger.table(TABLE).pins().pin("0123456789abcdef"), () -> {})
                    .copy();
        });
    }

    StatisticsRepair.Result mendStatistics(Path delta) {
        return StatisticsRepair.run(Stores.open(delta.toString()).location(), store, TABLE, test.resources());
    }

    Path export() {
        return export(At.newest(), folder.resolve("export-" + UUID.randomUUID()));
    }

    Path export(At at, Path target) {
        notices = DeltaExport.run(store, TABLE, at, Stores.open(target.toString()), test.resources(), count -> {})
                .notices();
        return target;
    }

    /** Those of the last export. */
    List<String> notices() {
        return notices;
    }

    <T> T withLedger(Function<Ledger, T> work) {
        try (Ledger ledger = Ledger.embedded(store, test.resources())) {
            return work.apply(ledger);
        }
    }

    TableInfo describe() {
        return withLedger(ledger -> ledger.table(TABLE).describe(At.newest()));
    }

    /** The live adds, with statistics, by path. */
    SortedMap<String, JsonNode> files() {
        JsonBuffer plan = withLedger(ledger -> print(ledger.table(TABLE).read(At.newest())));
        SortedMap<String, JsonNode> files = new TreeMap<>();
        plan.toString()
                .lines()
                .map(Workspace::json)
                .forEach(line -> files.put(line.at("/add/path").asText(), line.get("add")));
        return files;
    }

    static JsonNode json(String text) {
        try {
            return Json.mapper().readTree(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Every file and folder with the time of its last change. */
    static Map<Path, Long> stamps(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            Map<Path, Long> stamps = new TreeMap<>();
            paths.forEach(path -> stamps.put(path, path.toFile().lastModified()));
            return stamps;
        }
    }

    private static JsonBuffer print(View view) {
        JsonBuffer plan = new JsonBuffer(0);
        for (MaskedRun run : view.files()) {
            RoaringBitmap rows = RoaringBitmap.bitmapOfRange(0, run.run().rows());
            run.dead().removeFrom(rows);
            new ActionWriter(view.definition(), StatsColumns.ALL, view.imported())
                    .planAdds(run.run(), rows, true, plan);
        }
        return plan;
    }

    @Override
    public void close() {
        test.close();
    }
}
