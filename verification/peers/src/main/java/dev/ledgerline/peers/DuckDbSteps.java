package dev.ledgerline.peers;

import dev.ledgerline.bench.model.Column;
import dev.ledgerline.bench.model.Columns;
import dev.ledgerline.bench.model.FileEntry;
import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.parts.Figure;
import dev.ledgerline.bench.parts.PlanTimings;
import java.math.BigInteger;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBPreparedStatement;
import org.duckdb.DuckDBReadableVector;
import org.jspecify.annotations.Nullable;

/**
 * DuckDB as a hand-built planner: one native table of typed bounds for just the queried columns, in the order of
 * arrival, with no log, versions or dead rows. A missing bound is stored as the widest one, which keeps its filters
 * simple enough to push down.
 */
final class DuckDbSteps implements Contestant, PlanTimings.Batches {
    private static final long WIDEST_BOUND = 1L << 52;

    private final Scenario scenario;
    private final String file;
    private @Nullable DuckDBConnection opened;

    DuckDbSteps(Scenario scenario) {
        this.scenario = scenario;
        this.file = scenario.folder().resolve("files.duckdb").toString();
    }

    @Override
    public List<Figure> run(Step step) {
        try {
            // Unpacks the native library, which is no part of a plan's time.
            connect(":memory:").close();
            if (step == Step.BUILD) {
                build();
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
        return step == Step.PLANS
                ? new PlanTimings(scenario.table(), this::plan, scenario.oracle()::answerAtNewest).measure(this)
                : List.of();
    }

    private void build() throws SQLException {
        try (DuckDBConnection database = connect(file);
                Statement statement = database.createStatement()) {
            statement.execute("""
                    CREATE TABLE files (path VARCHAR, size BIGINT, fingerprint BIGINT, event_date INTEGER,
                      min_event_time BIGINT, max_event_time BIGINT, min_shipment_id BIGINT, max_shipment_id BIGINT)""");
            try (DuckDBAppender rows = database.createAppender("files")) {
                FileEntry entry = new FileEntry(scenario.table());
                for (long number = 0; number < scenario.end(); number++) {
                    if (!scenario.table().isDeadRow(number)) {
                        append(number, entry.moveTo(number), rows);
                    }
                }
            }
        }
    }

    private void append(long number, FileEntry entry, DuckDBAppender rows) throws SQLException {
        Fingerprint.Builder alone = new Fingerprint.Builder();
        alone.add(scenario.table(), number);
        rows.beginRow().append(scenario.table().names().path(number)).append(entry.sizeBytes());
        rows.append(alone.build().sum()).append((int) entry.day());
        appendBounds(entry, Columns.EVENT_TIME, 1_000, rows);
        appendBounds(entry, Columns.SHIPMENT_ID, 1, rows);
        rows.endRow();
    }

    private static void appendBounds(FileEntry entry, Column column, long scale, DuckDBAppender rows)
            throws SQLException {
        boolean known = entry.select(column).hasBounds();
        rows.append(known ? entry.minimum() * scale : 0).append(known ? entry.maximum() * scale : WIDEST_BOUND);
    }

    /**
     * Fetching rows through JDBC would be most of the time. So, as Ledgerline's plans are in this comparison, every
     * planned path is decoded and hashed on the planner's own threads, and only sums come back.
     */
    private Fingerprint plan(Query query) {
        String sql = select("count(*), coalesce(sum(fingerprint), 0), bit_xor(hash(path, size))", query);
        try (Statement statement = database().createStatement();
                ResultSet sums = statement.executeQuery(sql)) {
            sums.next();
            return new Fingerprint(sums.getLong(1), ((BigInteger) sums.getObject(2)).longValue());
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public long count(Query query) {
        long[] files = {0};
        forEachChunk(query, chunk -> files[0] += chunk.rowCount());
        return files[0];
    }

    @Override
    public Fingerprint read(Query query) {
        Fingerprint.Builder files = new Fingerprint.Builder();
        forEachChunk(query, chunk -> {
            DuckDBReadableVector paths = chunk.vector(0);
            DuckDBReadableVector sizes = chunk.vector(1);
            chunk.stream().forEach(row -> files.add(paths.getString(row), sizes.getLong(row)));
        });
        return files.build();
    }

    /** In DuckDB's own vectors and in any order, which is several times faster than Arrow in the table's order. */
    private void forEachChunk(Query query, Consumer<DuckDBDataChunkReader> reader) {
        try (DuckDBPreparedStatement statement = database().prepare(select("path, size", query));
                DuckDBChunkedResult chunks = statement.query()) {
            while (chunks.nextChunk()) {
                reader.accept(chunks.chunk());
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private DuckDBConnection database() throws SQLException {
        if (opened == null) {
            opened = connect(file);
            try (Statement statement = opened.createStatement()) {
                statement.execute("SET preserve_insertion_order = false; SET streaming_buffer_size = '16MB'");
            }
        }
        return opened;
    }

    private static String select(String columns, Query query) {
        return Range.of(query).stream()
                .map(range -> " AND " + condition(range))
                .collect(Collectors.joining("", "SELECT " + columns + " FROM files WHERE true", ""));
    }

    private static String condition(Range range) {
        String name = range.column().name();
        return range.column().equals(Columns.EVENT_DATE)
                ? name + " BETWEEN " + range.low() + " AND " + range.high()
                : "max_" + name + " >= " + range.low() + " AND min_" + name + " <= " + range.high();
    }

    private static DuckDBConnection connect(String database) throws SQLException {
        Properties settings = new Properties();
        settings.setProperty("threads", Integer.toString(Runtime.getRuntime().availableProcessors()));
        settings.setProperty("storage_compatibility_version", "latest");
        settings.setProperty("jdbc_stream_results", "true");
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        return (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:" + database, settings);
    }
}
