package dev.ledgerline.bench.rows;

import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.source.Source;
import dev.ledgerline.rows.source.TextOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Tracking events over 20 days, each a function of its number. A file holds one event each of 100 shipments that
 * are then moving, and a shipment has 30 events in as many files over five days.
 */
public record Shipments(int files) {
    public static final int ROWS_PER_FILE = 100;
    public static final String KEY_COLUMN = "shipment_id";

    /** The columns that tell an event from all others. */
    public static final List<String> EVENT = List.of(KEY_COLUMN, "event_time");

    static final int EVENTS_PER_SHIPMENT = 30;
    private static final int DAYS_MOVING = 5;
    private static final int DAYS = 20;
    private static final String STATUS = "in transit";

    /** Writes a query's rows to a file that goes with the engine. */
    public static Path save(Engine engine, String select, String format) {
        Path file = engine.scratch().newPath();
        engine.execute("COPY (%s) TO %s (FORMAT %s)".formatted(select, Sql.text(file.toString()), format));
        return file;
    }

    /** The table, with its key column. */
    public TableDefinition definition(Engine engine) {
        Path sample = save(engine, select("range(1) numbers(n)", ""), "parquet");
        return TableDefinition.of(
                        Source.schemaOf(engine, List.of(sample), TextOptions.DEFAULTS, Map.of()), List.of("event_date"))
                .withKeyColumns(List.of(KEY_COLUMN));
    }

    /** One of {@code count} shipments from all over the table, each of which has all its events in it. */
    public long shipment(int number, int count) {
        long first = (EVENTS_PER_SHIPMENT - 1) * idsBetweenEvents();
        return first + (rows() / EVENTS_PER_SHIPMENT - first) * (2L * number + 1) / (2L * count);
    }

    /** That many events from all over the table, with a new status. Other rounds have other events. */
    public String corrections(int count, int round, String status) {
        return select(
                "(SELECT range * %1$s + (hash(range) %% %1$s + %2$s)::BIGINT %% %1$s AS n FROM range(%3$s))"
                        .formatted(rows() / count, round * ROWS_PER_FILE, count),
                status);
    }

    /** How many shipments set out between two events of one. */
    private long idsBetweenEvents() {
        return rows() * DAYS_MOVING / DAYS / EVENTS_PER_SHIPMENT / EVENTS_PER_SHIPMENT;
    }

    long rows() {
        return (long) files * ROWS_PER_FILE;
    }

    /** The events whose numbers, in a column {@code n}, come from a relation. Numbers past the table's are new shipments. */
    String select(String numbers, String status) {
        return """
                SELECT CASE WHEN n < %1$s THEN n // %7$s + n %% %7$s * %8$s ELSE n END AS shipment_id,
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
                FROM %6$s""".formatted(
                rows(), ROWS_PER_FILE, files, DAYS, Sql.text(status), numbers, EVENTS_PER_SHIPMENT, idsBetweenEvents());
    }

    public String all() {
        return select("range(" + rows() + ") numbers(n)", STATUS);
    }

    /** Writes the small files under {@code event_date=} folders, without that column, as an ingest fleet would. */
    public void write(Path folder) {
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
