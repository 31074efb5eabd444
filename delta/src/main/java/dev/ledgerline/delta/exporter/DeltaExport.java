package dev.ledgerline.delta.exporter;

import dev.ledgerline.api.At;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.action.JsonBuffer;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.View;
import dev.ledgerline.delta.log.LiveFiles;
import dev.ledgerline.delta.log.LogListing;
import dev.ledgerline.delta.log.LogPaths;
import dev.ledgerline.delta.log.Workers;
import dev.ledgerline.delta.parquet.ParquetOutput;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.apache.parquet.example.data.Group;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes version N as a Delta log that starts at N, as one does after its older commits were cleaned up. The checkpoint
 * comes first, and readers pass over one that lacks a part, so a log that they can read is whole.
 */
public final class DeltaExport {
    private static final int PART_FILES = 1 << 17;
    private static final int CHECKED_TOGETHER = 1 << 10;

    private final View view;
    private final String tableFolder;
    private final Store target;
    private final Resources resources;
    private final LongConsumer progress;
    private final Workers workers;

    /** For each run, the files whose bounds are not known to be their values. Only the check changes it. */
    private final Map<RunId, RoaringBitmap> loose = new HashMap<>();

    /**
     * What was exported.
     *
     * @param notices for the user: which readers the log is closed to, and why
     * @param filterAdvice for the user too: how readers must be set so that their own filters miss no row
     */
    public record Result(long version, long files, List<String> notices, List<String> filterAdvice) {}

    /** Rows of one run, dead ones included. */
    private record Slice(MaskedRun run, int from, int to) {}

    private interface BatchAction {
        /** @param rows those of the run that the files are */
        void accept(RowBatch files, int[] rows, RoaringBitmap looseRows);
    }

    private DeltaExport(View view, String tableFolder, Store target, Resources resources, LongConsumer progress) {
        this.view = view;
        this.tableFolder = tableFolder;
        this.target = target;
        this.resources = resources;
        this.progress = progress;
        workers = new Workers(resources);
    }

    /** Exports one version, and tells {@code progress} each time how many more files are written. */
    public static Result run(
            Store store, String name, At at, Store target, Resources resources, LongConsumer progress) {
        try (Ledger ledger = Ledger.embedded(store, resources)) {
            Table table = ledger.table(name);
            String folder = table.describe(At.newest()).location();
            return table.reading(at, view -> new DeltaExport(view, folder, target, resources, progress).write());
        }
    }

    private Result write() {
        String root = view.definition().root();
        // The root may have been moved since, with a link in its place.
        if (root != null
                && (target.location() + "/").startsWith(Stores.open(root).location() + "/")) {
            throw LedgerlineException.badRequest("The table was imported from " + root + ", which must stay unchanged."
                    + " Export to another folder.");
        }
        if (!target.list(LogListing.FOLDER + "0", "", 1).isEmpty()) {
            throw occupied();
        }
        long files = view.files().stream().mapToLong(MaskedRun::liveRows).sum();
        ReaderCheck check = checkFiles();
        DeltaSchema schema = new DeltaSchema(view.definition(), check);
        long now = resources.platform().nowMillis();
        List<Map<String, Object>> header =
                List.of(Map.of("protocol", schema.protocol()), Map.of("metaData", schema.metadata(now)));
        int parts = writeCheckpoint(schema, header);

        Map<String, Object> info = Map.of("timestamp", now, "operation", "CONVERT", "engineInfo", "Ledgerline");
        publish(
                LogListing.prefixOf(view.version()) + ".json",
                List.of(Map.of("commitInfo", info), header.get(0), header.get(1)));
        Map<String, Object> last = new HashMap<>(Map.of("version", view.version(), "size", files + header.size()));
        if (parts > 1) {
            last.put("parts", parts);
        }
        publish(LogListing.FOLDER + "_last_checkpoint", List.of(last));
        return new Result(view.version(), files, check.caveats().notices(), FilterAdvice.of(view.definition()));
    }

    private ReaderCheck checkFiles() {
        Map<String, Store> roots = new ConcurrentHashMap<>();
        Function<String, Store> imported =
                path -> roots.computeIfAbsent(view.imported().lastingRootOf(path), Stores::open);
        ReaderCheck check = new ReaderCheck(
                view.definition(), Stores.open(tableFolder), imported, target.location(), resources.memory());
        view.files().forEach(run -> loose.put(run.run().ref().id(), new RoaringBitmap()));
        List<List<Slice>> parts = planParts(CHECKED_TOGETHER);
        workers.run(parts.size(), draw -> {
            for (int next = draw.getAsInt(); next >= 0; next = draw.getAsInt()) {
                forEachBatch(
                        parts.get(next),
                        (files, rows, looseRows) -> check.inspect(files, row -> {
                            synchronized (loose) {
                                looseRows.add(rows[row]);
                            }
                        }));
            }
        });
        return check;
    }

    /** Returns the number of parts. The first holds the header. */
    private int writeCheckpoint(DeltaSchema schema, List<Map<String, Object>> header) {
        List<List<Slice>> parts = planParts(PART_FILES);
        workers.run(parts.size(), draw -> {
            for (int next = draw.getAsInt(); next >= 0; next = draw.getAsInt()) {
                int number = next;
                String place = parts.size() == 1 ? "" : ".%010d.%010d".formatted(number + 1, parts.size());
                ParquetOutput.write(
                        target,
                        LogListing.prefixOf(view.version()) + ".checkpoint" + place + ".parquet",
                        CheckpointRows.SCHEMA,
                        Map.of(),
                        workers.bytesEach() / 4,
                        part -> {
                            if (number == 0) {
                                header.forEach(action -> part.accept(CheckpointRows.of(action)));
                            }
                            copy(schema, parts.get(number), part);
                        });
            }
        });
        return parts.size();
    }

    private List<List<Slice>> planParts(int partFiles) {
        List<List<Slice>> parts = new ArrayList<>();
        parts.add(new ArrayList<>());
        int room = partFiles;
        for (MaskedRun run : view.files()) {
            for (int from = 0; from < run.run().rows(); ) {
                if (room == 0) {
                    parts.add(new ArrayList<>());
                    room = partFiles;
                }
                int rows = Math.min(room, run.run().rows() - from);
                parts.get(parts.size() - 1).add(new Slice(run, from, from + rows));
                from += rows;
                room -= rows;
            }
        }
        return parts;
    }

    private void copy(DeltaSchema schema, List<Slice> slices, Consumer<Group> part) {
        CheckpointRows adds = new CheckpointRows(schema.withPhysicalNames(), this::uriOf);
        forEachBatch(slices, (batch, rows, looseRows) -> {
            adds.write(batch, row -> looseRows.contains(rows[row]), part);
            progress.accept(batch.rows());
        });
    }

    private void forEachBatch(List<Slice> slices, BatchAction action) {
        LiveFiles live = new LiveFiles(view.definition(), workers.bytesEach());
        for (Slice slice : slices) {
            RoaringBitmap looseRows =
                    Objects.requireNonNull(loose.get(slice.run().run().ref().id()));
            live.forEachNumberedBatch(
                    slice.run(), slice.from(), slice.to(), (files, rows) -> action.accept(files, rows, looseRows));
        }
    }

    private String uriOf(String path, boolean external) {
        return LogPaths.uriOf(
                target.location(), (external ? view.imported().lastingRootOf(path) : tableFolder) + "/" + path);
    }

    private void publish(String name, List<Map<String, Object>> lines) {
        JsonBuffer content = new JsonBuffer(1 << 16);
        lines.forEach(line -> content.raw(Json.toBytes(line)).raw('\n'));
        if (!target.create(name, content.view())) {
            throw occupied();
        }
    }

    private LedgerlineException occupied() {
        return LedgerlineException.badRequest(
                target.location() + " already holds a Delta log. Export to another folder, or delete its _delta_log.");
    }
}
