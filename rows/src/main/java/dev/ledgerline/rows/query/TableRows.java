package dev.ledgerline.rows.query;

import dev.ledgerline.api.SplitPlan;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.data.FileFeed;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.StreamedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Gives DuckDB the rows of one of a query's tables: from all of its files at once if they fit, and otherwise in waves. */
final class TableRows implements AutoCloseable {
    /** DuckDB and this process hold the list of files that are read at once. */
    private static final int MOST_FILES_AT_ONCE = 200_000;

    private static final int FILES_PER_SPLIT = 10_000;
    private static final int LIKELY_ROW_BYTES = 50;

    private final Engine engine;
    private final TableClient table;
    private final TablePlan plan;
    private final TableUse use;
    private final TableDefinition definition;
    private final TableFolder folder;
    private final AtomicLong filesRead = new AtomicLong();
    private @Nullable StreamedTable streamed;

    TableRows(Engine engine, TableClient table, TablePlan plan, TableUse use) {
        this.engine = engine;
        this.table = table;
        this.plan = plan;
        this.use = use;
        this.definition = plan.info().definition();
        this.folder = new TableFolder(plan.info().location());
    }

    /** The query behind the table's view. */
    String select() {
        List<DataFile> files = firstFiles(MOST_FILES_AT_ONCE + 1);
        long bytes = files.stream().mapToLong(DataFile::size).sum();
        if (files.size() > MOST_FILES_AT_ONCE) {
            SplitPlan all = table.splits(plan.request(), FILES_PER_SPLIT);
            return inWaves(() -> new SplitFiles(table, plan.request(), all), bytes / files.size() * all.files());
        }
        files.sort(FileScan.ARRIVAL);
        long remoteBytes = files.stream()
                .filter(folder::isRemote)
                .mapToLong(DataFile::size)
                .sum();
        return remoteBytes > FileFeed.roomIn(engine.scratch()) ? inWaves(files, bytes) : atOnce(files);
    }

    Query.FilesRead filesRead() {
        return new Query.FilesRead(plan, filesRead.get());
    }

    Optional<RuntimeException> failure() {
        return streamed == null ? Optional.empty() : streamed.failure();
    }

    private List<DataFile> firstFiles(int count) {
        try (Plan files = table.plan(plan.request())) {
            return StreamSupport.stream(files.spliterator(), false)
                    .limit(count)
                    .collect(Collectors.toCollection(ArrayList::new));
        }
    }

    private String atOnce(List<DataFile> files) {
        filesRead.addAndGet(files.size());
        return FileScan.of(engine, definition, folder.fetch(files, engine.scratch()));
    }

    String inWaves(Iterable<DataFile> files, long likelyBytes) {
        streamed = new StreamedTable(
                definition.schema(),
                likelyBytes / LIKELY_ROW_BYTES,
                () -> new Waves(new FileFeed(folder, files.iterator(), engine.scratch())));
        return streamed.selectIn(engine);
    }

    private final class Waves implements StreamedTable.Pass {
        private final FileFeed feed;

        Waves(FileFeed feed) {
            this.feed = feed;
        }

        @Override
        public StreamedTable.@Nullable Piece next(Engine reader) throws InterruptedException {
            List<LocalFile> wave = feed.next();
            filesRead.addAndGet(wave.size());
            return wave.isEmpty()
                    ? null
                    : new StreamedTable.Piece(
                            "FROM (" + FileScan.of(reader, definition, wave) + ") WHERE " + use.rowFilter(),
                            () -> feed.release(wave));
        }

        @Override
        public void close() {
            feed.close();
        }
    }

    @Override
    public void close() {
        if (streamed != null) {
            streamed.close();
        }
    }
}
