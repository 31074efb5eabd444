package dev.ledgerline.rows.query;

import dev.ledgerline.api.SplitPlan;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.Summaries;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.data.FileFeed;
import dev.ledgerline.rows.data.FileScan;
import dev.ledgerline.rows.data.LocalFile;
import dev.ledgerline.rows.data.Needs;
import dev.ledgerline.rows.data.Portion;
import dev.ledgerline.rows.data.Portions;
import dev.ledgerline.rows.data.TableFolder;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.StreamedTable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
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
    private final LedgerlineClient client;
    private final TableClient table;
    private final TablePlan plan;
    private final TableUse use;
    private final TableDefinition definition;
    private final Needs needs;
    private final Portions portions;
    private @Nullable StreamedTable streamed;

    TableRows(Engine engine, LedgerlineClient client, TablePlan plan, TableUse use) {
        this.engine = engine;
        this.client = client;
        this.table = plan.in(client);
        this.plan = plan;
        this.use = use;
        this.definition = plan.info().definition();
        this.needs = new Needs(definition, use.columns(), plan.condition());
        this.portions = new Portions(new TableFolder(plan.info().location()), needs, engine.scratch());
    }

    /** The query behind the table's view. */
    String select() {
        return Optional.ofNullable(use.aggregates()).flatMap(this::fromLog).orElseGet(this::fromFiles);
    }

    private Optional<String> fromLog(Aggregates aggregates) {
        List<LocalFile> fetched = new ArrayList<>();
        List<DataFile> settled = new ArrayList<>();
        return Summaries.settle(table, aggregates.request(plan.request()), extremes -> {
                    List<Portion> parts = new ArrayList<>();
                    portions.of(extremes.iterator(), false).forEachRemaining(parts::add);
                    fetched.addAll(portions.fetch(parts));
                    settled.addAll(extremes);
                    return Pushdown.acceptedOrAll(
                            aggregates.beyond(engine, FileScan.of(engine, needs, fetched)), definition);
                })
                .map(summary -> {
                    List<DataFile> others = new ArrayList<>(Summaries.filesToRead(summary));
                    others.removeAll(settled);
                    return String.join(
                            " UNION ALL ",
                            CountedRows.select(engine, definition, summary.counted()),
                            FileScan.of(engine, needs, fetched),
                            rowsOf(others));
                });
    }

    private String fromFiles() {
        int mostListed = use.mayStopEarly() ? FILES_PER_SPLIT : MOST_FILES_AT_ONCE;
        List<DataFile> files = plan.firstFiles(client, mostListed + 1);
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
        if (use.mayStopEarly() && (bytes > FEW_BYTES || files.size() > FEW_FILES)) {
            return inWaves(files, bytes);
        }
        long room = FileFeed.roomIn(engine.scratch());
        List<Portion> parts = new ArrayList<>();
        int copies = 0;
        for (Iterator<Portion> all = portions.of(files.iterator(), false); room >= 0 && all.hasNext(); ) {
            Portion part = all.next();
            parts.add(part);
            room -= part.isCopied() ? part.bytes() : 0;
            copies += part.isCopied() ? 1 : 0;
        }
        boolean readsWhileFetching =
                use.isScannedOnce() && copies > FileFeed.WAVE_FILES && bytes / files.size() < SMALL_FILE_BYTES;
        return room < 0 || readsWhileFetching
                ? inWaves(files, bytes)
                : FileScan.of(engine, needs, portions.fetch(parts));
    }

    private static long bytesOf(List<DataFile> files) {
        return files.stream().mapToLong(DataFile::size).sum();
    }

    Query.FilesRead filesRead() {
        return new Query.FilesRead(plan, portions.filesRead(), portions.bytesRead());
    }

    Optional<RuntimeException> failure() {
        return streamed == null ? Optional.empty() : streamed.failure();
    }

    private String inWaves(Iterable<DataFile> files, long likelyBytes) {
        streamed = new StreamedTable(
                definition.schema(),
                likelyBytes / LIKELY_ROW_BYTES,
                () -> new Waves(new FileFeed(portions, portions.of(files.iterator(), use.mayStopEarly()))));
        return streamed.selectIn(engine);
    }

    private final class Waves implements StreamedTable.Pass {
        private final FileFeed feed;

        Waves(FileFeed feed) {
            this.feed = feed;
        }

        @Override
        public StreamedTable.@Nullable Piece next(Engine reader) throws InterruptedException {
            FileFeed.Wave wave = feed.next();
            return wave.files().isEmpty()
                    ? null
                    : new StreamedTable.Piece(
                            "FROM (" + FileScan.of(reader, needs, wave.files()) + ") WHERE " + use.rowFilter(),
                            wave.release());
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
