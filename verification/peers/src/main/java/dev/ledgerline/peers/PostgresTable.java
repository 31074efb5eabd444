package dev.ledgerline.peers;

import dev.ledgerline.bench.model.Column;
import dev.ledgerline.bench.model.Columns;
import dev.ledgerline.bench.model.FileEntry;
import dev.ledgerline.bench.model.Fingerprint;
import dev.ledgerline.bench.model.Query;
import dev.ledgerline.bench.model.Shipments;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;

/**
 * The live files as one table of PostgreSQL, with an index that covers each kind of plan. It is given every advantage:
 * only the queried columns, all as whole numbers, no history, and files that are removed by number.
 */
record PostgresTable(Shipments model, Connection database) {
    static final List<String> INDEXES = List.of(
            "USING gist (event_time) INCLUDE (path, size)",
            "USING gist (shipment_id) INCLUDE (path, size)",
            "USING gist (tracking_no) INCLUDE (path, size)",
            // Without their conditions, these would be chosen for plans that name no day, which take 12 times as long.
            "USING gist (event_date, shipment_id) INCLUDE (path, size) WHERE event_date IS NOT NULL",
            "USING gist (event_date, tracking_no) INCLUDE (path, size) WHERE event_date IS NOT NULL",
            "(event_date, max_weight_kg) INCLUDE (path, size)",
            "(number)");

    private static final List<Column> RANGES = List.of(Columns.EVENT_TIME, Columns.SHIPMENT_ID, Columns.TRACKING_NO);

    void create(long version) throws SQLException {
        execute("""
                CREATE EXTENSION btree_gist;
                CREATE TABLE files (number int8, size int8, max_weight_kg int8, event_date int8, path text,
                  event_time int8range, shipment_id int8range, tracking_no int8range)""");
        execute("CREATE TABLE head AS SELECT " + version + "::int8 AS version");
    }

    void add(LongStream numbers) throws SQLException {
        FileEntry entry = new FileEntry(model);
        StringBuilder rows = new StringBuilder();
        numbers.forEach(number -> {
            entry.moveTo(number).select(Columns.WEIGHT_KG);
            rows.append(number).append('\t').append(entry.sizeBytes()).append('\t');
            rows.append(entry.hasBounds() ? entry.maximum() : Query.OPEN).append('\t');
            rows.append(entry.day()).append('\t').append(model.names().path(number));
            for (Column column : RANGES) {
                rows.append(
                        entry.select(column).hasBounds()
                                ? "\t[" + entry.minimum() + "," + entry.maximum() + "]"
                                : "\t(,)");
            }
            rows.append('\n');
        });
        try {
            database.unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY files FROM STDIN", new StringReader(rows.toString()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    long commit(LongStream added, LongStream removed) throws SQLException {
        database.setAutoCommit(false);
        add(added);
        try (PreparedStatement statement = database.prepareStatement("""
                WITH gone AS (DELETE FROM files WHERE number = ANY (?))
                UPDATE head SET version = version + 1 RETURNING version""")) {
            statement.setObject(1, removed.toArray());
            ResultSet version = statement.executeQuery();
            version.next();
            database.setAutoCommit(true);
            return version.getLong(1);
        }
    }

    /** One statement, so that the version and the files are from one snapshot. */
    ServedPlans.Planned plan(Query query) throws SQLException {
        String term = query.column().equals(Columns.WEIGHT_KG)
                ? "max_weight_kg BETWEEN ? AND ?"
                : query.column().name() + " && int8range(?, ?, '[]')";
        boolean hasDay = query.lastDay() != Query.OPEN;
        try (PreparedStatement statement =
                database.prepareStatement("SELECT NULL, version FROM head UNION ALL SELECT path, size FROM files WHERE "
                        + term + (hasDay ? " AND event_date = ?" : ""))) {
            statement.setLong(1, query.low());
            statement.setLong(2, query.high());
            if (hasDay) {
                statement.setLong(3, query.lastDay());
            }
            Fingerprint.Builder files = new Fingerprint.Builder();
            long version = -1;
            for (ResultSet rows = statement.executeQuery(); rows.next(); ) {
                byte[] path = rows.getBytes(1);
                if (path == null) {
                    version = rows.getLong(2);
                } else {
                    files.add(path, 0, path.length, rows.getLong(2));
                }
            }
            return new ServedPlans.Planned(version, files.build());
        }
    }

    void execute(String sql) throws SQLException {
        try (Statement statement = database.createStatement()) {
            statement.execute(sql);
        }
    }
}
