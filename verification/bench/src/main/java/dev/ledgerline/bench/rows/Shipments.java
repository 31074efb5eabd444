package dev.ledgerline.bench.rows;

import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.stream.IntStream;

/**
 * Tracking events over 20 days, each a function of its number. As in the synthetic table, a file's shipment ids are
 * close together but unrelated to its place in time.
 */
record Shipments(int files) {
    static final int ROWS_PER_FILE = 100;
    private static final int DAYS = 20;
    private static final String STATUS = "in transit";

    /** Writes a query's rows to a file that goes with the engine. */
    static Path save(Engine engine, String select, String format) {
        Path file = engine.scratch().newPath();
        engine.execute("COPY (%s) TO %s (FORMAT %s)".formatted(select, Sql.text(file.toString()), format));
        return file;
    }

    long rows() {
        return (long) files * ROWS_PER_FILE;
    }

    /** The events whose numbers, in a column {@code n}, come from a relation. Numbers past the table's are new keys. */
    String select(String numbers, String status) {
        return """
                SELECT CASE WHEN n < %1$s THEN (n // %2$s * 1000003 %% %3$s) * %2$s + n %% %2$s ELSE n END AS shipment_id,
                    TIMESTAMPTZ '2026-12-01' + to_microseconds(n %% %1$s * (%4$s * 86400000000 // %1$s)) AS event_time,
                    DATE '2026-12-01' + (n %% %1$s // %2$s * %4$s // %3$s)::INTEGER AS event_date,
                    %5$s AS status,
                    'carrier-' || hash(8 * n + 1) %% 40 AS carrier,
                    'depot-' || hash(8 * n + 2) %% 900 AS origin,
                    'depot-' || hash(8 * n + 3) %% 900 AS destination,
                    md5(n::VARCHAR)[:14] AS tracking_code,
                    (hash(8 * n + 4) %% 100000) / 100 AS weight_kg,
                    ((hash(8 * n + 5) %% 500000) / 100)::DECIMAL(12, 2) AS price,
                    (hash(8 * n + 6) %% 12)::INTEGER AS pieces,
                    hash(8 * n + 7) %% 50 = 0 AS damaged
                FROM %6$s""".formatted(rows(), ROWS_PER_FILE, files, DAYS, Sql.text(status), numbers);
    }

    String all() {
        return select("range(" + rows() + ") numbers(n)", STATUS);
    }

    /** Writes the small files under {@code event_date=} folders, without that column, as an ingest fleet would. */
    void write(Path folder) {
        IntStream.range(0, DAYS).parallel().forEach(day -> {
            Path partition =
                    folder.resolve("event_date=" + LocalDate.of(2026, 12, 1).plusDays(day));
            try (Engine engine = Engine.open()) {
                Files.createDirectories(partition);
                engine.execute("SET threads = 1");
                long first = firstFileOf(day);
                long end = firstFileOf(day + 1);
                String numbers = "range(%s, %s) numbers(n)".formatted(first * ROWS_PER_FILE, end * ROWS_PER_FILE);
                String rows = engine.keep("SELECT * EXCLUDE (event_date) FROM (" + select(numbers, STATUS) + ")");
                for (long file = first; file < end; file++) {
                    long row = (file - first) * ROWS_PER_FILE;
                    Path target = partition.resolve("small-%07d.parquet".formatted(file));
                    engine.execute("COPY (FROM %s WHERE rowid >= %s AND rowid < %s) TO %s"
                            .formatted(rows, row, row + ROWS_PER_FILE, Sql.text(target.toString())));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private long firstFileOf(int day) {
        return ((long) day * files + DAYS - 1) / DAYS;
    }
}
