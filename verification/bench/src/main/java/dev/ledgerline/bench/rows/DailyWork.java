package dev.ledgerline.bench.rows;

import dev.ledgerline.api.At;
import dev.ledgerline.api.TableChange;
import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.rig.Cluster;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.duck.Sql;
import dev.ledgerline.rows.query.Query;
import dev.ledgerline.rows.rewrite.Optimize;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Registers, queries, appends to, merges, deletes from, optimizes and vacuums a table of small files. Beside each step,
 * plain DuckDB does the nearest thing with the table's folder and no log: it commits nothing and syncs nothing. Both
 * run in this process, and every answer is checked against a table in DuckDB's memory that gets the same statements.
 */
public final class DailyWork {
    private static final String TABLE = Workspace.TABLE;
    private static final String TOTALS =
            "SELECT count(*), sum(price), sum(hash(shipment_id, event_time, event_date, status, weight_kg)) FROM %s";

    private final Shipments shipments;
    private final Path folder;
    private final LedgerlineClient client;
    private final Rows rows;
    private final Engine model;
    private final PrintWriter out;
    private String everyFile;
    private boolean right = true;

    private DailyWork(Shipments shipments, Path folder, LedgerlineClient client, Engine model, PrintWriter out) {
        this.shipments = shipments;
        this.folder = folder;
        this.client = client;
        this.model = model;
        this.out = out;
        rows = new Rows(client);
        everyFile = "event_date=*/small-*.parquet";
    }

    /** Returns whether every answer was right. */
    public static boolean run(Path scratch, ClusterSettings settings, int files, int workers, PrintWriter out) {
        try (Workspace workspace = Workspace.empty(scratch, TABLE);
                Cluster cluster = new Cluster(workspace, settings);
                LedgerlineClient client = LedgerlineClient.connect(cluster.urls());
                Engine model = Engine.open()) {
            for (int worker = 0; worker < workers; worker++) {
                cluster.startWorker();
            }
            DailyWork work = new DailyWork(new Shipments(files), workspace.tableFolder(), client, model, out);
            Lines.print(out, "%,d Parquet files of %d rows, and %d workers.", files, Shipments.ROWS_PER_FILE, workers);
            work.register();
            work.query();
            work.change();
            work.maintain();
            Lines.print(out, "%s", work.right ? "Every answer was right." : "SOME ANSWERS WERE WRONG.");
            return work.right;
        }
    }

    private void register() {
        model.execute("CREATE TABLE " + TABLE + " AS " + shipments.all());
        client.create(TABLE, shipments.definition(model));
        shipments.write(folder);
        List<String> files = model.list("FROM glob(" + pattern() + ")", row -> row.getString(1));
        Lines.print(out, "%n%-44s %10s %10s %7s", "step", "Ledgerline", "DuckDB", "ratio");
        step(
                "register every file",
                () -> rows.register(TABLE, files, AppendOptions.DEFAULTS),
                "SELECT file_name, column_id, min(stats_min_value), max(stats_max_value) FROM parquet_metadata("
                        + pattern() + ") GROUP BY ALL");
    }

    private void query() {
        query("query one shipment", "SELECT status, price FROM %s WHERE shipment_id = " + shipments.shipment(0, 1));
        query(
                "query ten minutes",
                "SELECT count(*), sum(price) FROM %s WHERE event_time BETWEEN '2026-12-09 08:00' AND '2026-12-09 08:10'");
        query("query one day", "SELECT carrier, sum(price) FROM %s WHERE event_date = '2026-12-09' GROUP BY 1");
        query("query all rows", "SELECT carrier, sum(price) FROM %s GROUP BY 1");
        query("count all rows", "SELECT count(*) FROM %s");
    }

    private void change() {
        long spacing = Math.max(1, shipments.rows() / 1_000);
        String changes = shipments.select("(SELECT range * %s AS n FROM range(1100))".formatted(spacing), "delivered");
        Path source = Shipments.save(model, changes, "parquet");
        String given = "read_parquet(" + Sql.text(source.toString()) + ")";
        step(
                "merge 1,000 scattered rows and 100 new ones",
                () -> rows.merge(TABLE, source, Shipments.EVENT, TextOptions.DEFAULTS, RewriteOptions.DEFAULTS),
                rewriting(
                        "SEMI JOIN " + given + " USING (shipment_id, event_time)",
                        "ANTI JOIN " + given + " USING (shipment_id, event_time) UNION ALL BY NAME FROM " + given));
        model.execute(
                "MERGE INTO %s USING %s USING (shipment_id, event_time) WHEN MATCHED THEN UPDATE BY NAME WHEN NOT MATCHED THEN INSERT BY NAME"
                        .formatted(TABLE, given));

        String rare = "carrier = 'carrier-7' AND origin = 'depot-7' AND pieces < 6";
        step(
                "delete by columns that prune nothing",
                () -> rows.delete(TABLE, rare, RewriteOptions.DEFAULTS),
                rewriting("WHERE " + rare, "WHERE NOT (" + rare + ")"));
        model.execute("DELETE FROM " + TABLE + " WHERE " + rare);

        append("append a CSV file of 1,000 rows", 1_000);
        append("append a CSV file of a tenth of the table", shipments.rows() / 10);
        check(TOTALS);
    }

    private void append(String label, long count) {
        long first = 2 * shipments.rows() + count;
        String added = shipments.select("range(%s, %s) numbers(n)".formatted(first, first + count), "booked");
        Path csv = Shipments.save(model, added, "csv");
        step(
                label,
                () -> rows.append(TABLE, List.of(csv), AppendOptions.DEFAULTS),
                copying("FROM read_csv(" + Sql.text(csv.toString()) + ")"));
        model.execute("INSERT INTO " + TABLE + " " + added);
    }

    private void maintain() {
        step(
                "optimize",
                () -> rows.optimize(TABLE, null, Optimize.DEFAULT_TARGET_BYTES, null),
                copying("FROM " + scan()));
        check(TOTALS);
        client.table(TABLE).alter(new TableChange(List.of(), Duration.ZERO));
        step("vacuum", () -> client.table(TABLE).vacuum(false, path -> {}), null);
        everyFile = "event_date=*/*.parquet";
        query("query all rows, once packed", TOTALS);
    }

    private void query(String label, String sql) {
        List<String> expected = model.list(spelled(sql, TABLE), row -> row.getString(1));
        step(label, () -> right &= answer(sql).equals(expected), spelled(sql, scan()));
    }

    private void check(String sql) {
        right &= answer(sql).equals(model.list(spelled(sql, TABLE), row -> row.getString(1)));
    }

    private List<String> answer(String sql) {
        List<String> answer = new ArrayList<>();
        try (Query query = rows.query(spelled(sql, TABLE), At.newest())) {
            query.read(result -> {
                while (result.next()) {
                    answer.add(result.getString(1));
                }
            });
        }
        return answer;
    }

    private static String spelled(String sql, String table) {
        return "SELECT answer::VARCHAR FROM (" + sql.formatted(table) + ") answer ORDER BY 1";
    }

    /** Finds the files with a match, and writes their rows again. */
    private String rewriting(String matching, String replacement) {
        return "SET VARIABLE touched = (SELECT list(DISTINCT f.filename) FROM read_parquet(%s) f %s); %s"
                .formatted(pattern(), matching, copying("FROM read_parquet(getvariable('touched')) f " + replacement));
    }

    private String copying(String select) {
        return "COPY (%s) TO %s (FORMAT parquet, PARTITION_BY (event_date))"
                .formatted(select, Sql.text(model.scratch().newPath().toString()));
    }

    private String scan() {
        return "read_parquet(" + pattern() + ")";
    }

    private String pattern() {
        return Sql.text(folder + "/" + everyFile);
    }

    private void step(String label, Runnable ours, @Nullable String theirs) {
        double peer = theirs == null
                ? Double.NaN
                : seconds(() -> {
                    try (Engine engine = Engine.open()) {
                        engine.execute(theirs);
                    }
                });
        double own = seconds(ours);
        if (theirs == null) {
            Lines.print(out, "%-44s %8.2f s", label, own);
        } else {
            Lines.print(out, "%-44s %8.2f s %8.2f s %7.2f", label, own, peer, own / peer);
        }
    }

    private static double seconds(Runnable work) {
        long start = System.nanoTime();
        work.run();
        return (System.nanoTime() - start) / 1e9;
    }
}
