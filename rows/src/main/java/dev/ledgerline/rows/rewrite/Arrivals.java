package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.CommitInfo;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.client.ChangeListener;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.duck.Engine;
import java.sql.SQLException;
import java.time.Duration;
import org.duckdb.DuckDBAppender;

/**
 * Dates the files that were added without a {@code modificationTime} by the commits that added them. It reads the
 * table's changes backwards, only as far as the oldest such file. Files from expired versions stay undated, and so come
 * first.
 */
final class Arrivals implements ChangeListener {
    private static final long FIRST_SPAN = 256;

    private final DuckDBAppender adds;
    private long version;
    private long millis;

    private Arrivals(DuckDBAppender adds) {
        this.adds = adds;
    }

    /**
     * Sets {@code arrived} where it is 0, and adds the column {@code version}, which orders commits of one millisecond.
     *
     * @param files the engine's table of files that are live at {@code newest}
     */
    static void fillIn(Engine engine, String files, TableClient table, long newest) {
        engine.execute("ALTER TABLE " + files + " ADD COLUMN version BIGINT");
        long to = newest;
        // The span doubles until it reaches an expired version, and then closes in on that.
        boolean nearsExpired = false;
        for (long span = FIRST_SPAN; to > 0 && span > 0 && hasUndated(engine, files); ) {
            long from = Math.max(0, to - span);
            if (tryDate(engine, files, table, from, to)) {
                to = from;
            } else {
                nearsExpired = true;
            }
            span = nearsExpired ? span / 2 : span * 2;
        }
    }

    /** A file that is alone in its partition needs no place in an order. */
    private static boolean hasUndated(Engine engine, String files) {
        String partitions = "SELECT part FROM " + files + " GROUP BY part HAVING count(*) > 1 AND min(arrived) = 0";
        return engine.number("SELECT count(*) FROM (" + partitions + ")") > 0;
    }

    private static boolean tryDate(Engine engine, String files, TableClient table, long from, long to) {
        String adds;
        try {
            adds = engine.fill(
                    "path VARCHAR, millis BIGINT, version BIGINT",
                    rows -> table.changes(from, to, Duration.ZERO, new Arrivals(rows)));
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.VERSION_EXPIRED) {
                return false;
            }
            throw e;
        }
        engine.execute(("UPDATE %s f SET arrived = a.millis, version = a.version FROM (SELECT path, max(millis) AS"
                        + " millis, max(version) AS version FROM %s GROUP BY path) a"
                        + " WHERE f.arrived = 0 AND f.path = a.path")
                .formatted(files, adds));
        engine.execute("DROP TABLE " + adds);
        return true;
    }

    @Override
    public void commit(CommitInfo commit) {
        version = commit.version();
        millis = commit.time().toEpochMilli();
    }

    @Override
    public void add(DataFile file) {
        if (file.modificationTime() != 0) {
            return;
        }
        try {
            adds.beginRow().append(file.path()).append(millis).append(version).endRow();
        } catch (SQLException e) {
            throw new LedgerlineException(ErrorCode.INTERNAL, "Could not list a commit's files: " + e.getMessage(), e);
        }
    }

    @Override
    public void remove(String path, boolean dataChange) {}
}
