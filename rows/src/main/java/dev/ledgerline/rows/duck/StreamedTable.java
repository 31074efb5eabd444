package dev.ledgerline.rows.duck;

import dev.ledgerline.api.schema.Field;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBTableFunctionState;
import org.jspecify.annotations.Nullable;

/**
 * A relation whose rows are made while DuckDB reads it, by one query after another on engines of their own. DuckDB's
 * readers want all their files before the first row, and a table would have to hold all rows. Thread-safe.
 */
public final class StreamedTable implements AutoCloseable {
    private static final int MOST_THREADS = 8;

    private final List<Field> columns;
    private final long likelyRows;
    private final Supplier<Pass> passes;
    private final Set<Scan> scans = ConcurrentHashMap.newKeySet();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    /** Goes through the rows once. Thread-safe. */
    public interface Pass extends AutoCloseable {
        /** Some more rows, or null after the last. */
        @Nullable
        Piece next(Engine engine) throws InterruptedException;

        @Override
        void close();
    }

    /** A query, and what to do once its rows have been read. */
    public record Piece(String select, Runnable release) {}

    /** @param likelyRows decides which side of a join is held in memory */
    public StreamedTable(List<Field> columns, long likelyRows, Supplier<Pass> passes) {
        this.columns = columns;
        this.likelyRows = likelyRows;
        this.passes = passes;
    }

    /** A query for all rows. Only the columns that DuckDB needs of it are read. */
    public String selectIn(Engine engine) {
        String values = Sql.list(
                columns,
                column -> Carrier.of(column.type()).unpack(Sql.name(column.name()), column.type()) + " AS "
                        + Sql.name(column.name()));
        return "SELECT " + values + " FROM " + engine.defineTable(new Function()) + "()";
    }

    /** Why a scan has failed. DuckDB passes on only a text. */
    public Optional<RuntimeException> failure() {
        return Optional.ofNullable(failure.get());
    }

    @Override
    public void close() {
        scans.forEach(Scan::close);
    }

    private final class Function implements DuckDBTableFunction<List<Field>, Scan, Lane> {
        @Override
        public List<Field> bind(DuckDBTableFunctionBindInfo info) {
            columns.forEach(column -> info.addResultColumn(column.name(), Carrier.of(column.type()).carried));
            info.setCardinality(likelyRows, false);
            return columns;
        }

        @Override
        public Scan init(DuckDBTableFunctionInitInfo info) {
            info.setMaxThreads(MOST_THREADS);
            Scan scan = new Scan(LongStream.range(0, info.getColumnCount())
                    .mapToObj(i -> columns.get((int) info.getColumnIndex(i)))
                    .toList());
            scans.add(scan);
            return scan;
        }

        @Override
        public Lane localInit(DuckDBTableFunctionInitInfo info) {
            return new Lane();
        }

        @Override
        public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter out)
                throws SQLException, InterruptedException {
            try {
                return info.<Lane>getLocalInitData().write(info.getInitData(), out);
            } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
                throw e;
            }
        }
    }

    private final class Scan implements DuckDBTableFunctionState {
        final Pass pass = passes.get();
        final List<Field> wanted;

        Scan(List<Field> wanted) {
            this.wanted = wanted;
        }

        @Override
        public void close() {
            scans.remove(this);
            pass.close();
        }
    }

    /** One thread's part of a scan. */
    private static final class Lane implements DuckDBTableFunctionState {
        private final Engine engine = Engine.open();
        private @Nullable PieceReader reader;

        int write(Scan scan, DuckDBDataChunkWriter out) throws SQLException, InterruptedException {
            while (true) {
                if (reader != null) {
                    int rows = reader.copyChunk(out);
                    if (rows > 0) {
                        return rows;
                    }
                    reader.close();
                    reader = null;
                }
                Piece piece = scan.pass.next(engine);
                if (piece == null) {
                    return 0;
                }
                reader = new PieceReader(engine, piece, scan.wanted);
            }
        }

        @Override
        public void close() {
            engine.close();
        }
    }
}
