package dev.ledgerline.rows.query;

import dev.ledgerline.api.SplitPlan;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.Summaries;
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

/** Gives DuckDB the rows of one of a query's tables: from a summary of the log, from all of its files at once, or in waves. */
final class TableRows implements AutoCloseable {
    /** DuckDB and this process hold the list of files that are read at once. */
    private static final int MOST_FILES_AT_ONCE = 200_000;

    /** So many files, of so many bytes, take no longer than a first wave. */
    private static final int FEW_FILES = 8;

    private static final long FEW_BYTES = 16 << 20;
    /** Fetching such a file takes longer than passing its rows through Java. */
    private static final long SMALL_FILE_BYTES = 256 << 10;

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
        return Optional.ofNullable(use.aggregates()).flatMap(this::fromLog).orElseGet(this::fromFiles);
    }

    private Optional<String> fromLog(Aggregates aggregates) {
        List<LocalFile> fetched = new ArrayList<>();
        return Summaries.settle(table, aggregates.request(plan.request()), extremes -> {
                    fetched.addAll(folder.fetch(extremes, engine.scratch()));
                    return Pushdown.acceptedOrAll(
                            aggregates.beyond(engine, FileScan.of(engine, definition, fetched)), definition);
                })
                .map(summary -> {
                    filesRead.addAndGet(fetched.size());
                    List<DataFile> others = new ArrayList<>(Summaries.filesToRead(summary));
                    others.removeAll(LocalFile.entries(fetched));
                    return String.join(
                            " UNION ALL ",
                            CountedRows.select(engine, definition, summary.counted()),
                            FileScan.of(engine, definition, fetched),
                            rowsOf(others));
                });
    }

    private String fromFiles() {
        int mostListed = use.mayStopEarly() ? FILES_PER_SPLIT : MOST_FILES_AT_ONCE;
        List<DataFile> files = firstFiles(mostListed + 1);
        if (files.size() <= mostListed) {
            return rowsOf(files);
        }
        SplitPlan all = table.splits(plan.request(), FILES_PER_SPLIT);
        return inWaves(() -> new SplitFiles(table, plan.request(), all), bytesOf(files) / files.size() * all.files());
    }

    /** DuckDB reads files fastest if it has them all, so waves need a reason. */
    private String rowsOf(List<DataFile> files) {
        files.sort(FileScan.ARRIVAL);
        long bytes = bytesOf(files);
        List<DataFile> remote = files.stream().filter(folder::isRemote).toList();
        boolean lacksRoom = bytesOf(remote) > FileFeed.roomIn(engine.scratch());
        boolean maySpareFiles = use.mayStopEarly() && files.size() > (bytes > FEW_BYTES ? 1 : FEW_FILES);
        boolean readsWhileFetching =
                use.isScannedOnce() && remote.size() > FileFeed.WAVE_FILES && bytes / files.size() < SMALL_FILE_BYTES;
        return lacksRoom || maySpareFiles || readsWhileFetching ? inWaves(files, bytes) : atOnce(files);
    }

    private static long bytesOf(List<DataFile> files) {
        return files.stream().mapToLong(DataFile::size).sum();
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

    private String inWaves(Iterable<DataFile> files, long likelyBytes) {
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
