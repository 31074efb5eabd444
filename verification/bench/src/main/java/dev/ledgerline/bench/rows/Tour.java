package dev.ledgerline.bench.rows;

import dev.ledgerline.api.At;
import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.rig.Cluster;
import dev.ledgerline.bench.rig.ClusterSettings;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.append.AppendOptions;
import dev.ledgerline.rows.append.AppendReport;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.query.OutputFormat;
import dev.ledgerline.rows.query.Query;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.rewrite.RewriteReport;
import dev.ledgerline.rows.source.TextOptions;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;

/** The demo's few seconds with real rows: a CSV file becomes a table, is merged into, and is read at both versions. */
public final class Tour {
    private static final Shipments SHIPMENTS = new Shipments(1_000);
    private static final long SHIPMENT = SHIPMENTS.shipment(0, 1);
    private static final String QUERY = """
            SELECT shipment_id, event_time, origin, earlier.status AS was, shipments.status AS now
            FROM shipments JOIN (FROM shipments AT (VERSION => 1)) earlier USING (shipment_id, event_time, origin)
            WHERE shipment_id = %s ORDER BY event_time DESC LIMIT 5""".formatted(SHIPMENT);

    private Tour() {}

    /** Returns whether the answers were right. */
    public static boolean run(Path scratch, ClusterSettings settings, PrintWriter out) {
        try (Workspace workspace = Workspace.empty(scratch, Workspace.TABLE);
                Cluster cluster = new Cluster(workspace, settings);
                LedgerlineClient client = LedgerlineClient.connect(cluster.urls());
                Engine engine = Engine.open()) {
            Rows rows = new Rows(client);
            client.create(Workspace.TABLE, SHIPMENTS.definition(engine));
            AppendReport appended = rows.append(
                    Workspace.TABLE, List.of(Shipments.save(engine, SHIPMENTS.all(), "csv")), AppendOptions.DEFAULTS);
            Lines.print(
                    out,
                    "Real rows: a CSV file of %,d tracking events became %d Parquet files.",
                    appended.rows(),
                    appended.files());

            String updates =
                    "SELECT * REPLACE ('delivered' AS status) FROM (%s) WHERE shipment_id = %s ORDER BY event_time DESC LIMIT 1"
                            .formatted(SHIPMENTS.all(), SHIPMENT);
            RewriteReport merged = rows.merge(
                    Workspace.TABLE,
                    Shipments.save(engine, updates, "csv"),
                    Shipments.EVENT,
                    TextOptions.DEFAULTS,
                    RewriteOptions.DEFAULTS);
            Lines.print(
                    out,
                    "A merge found %d shipment by its key, marked it as delivered, and rewrote %d of the files.",
                    merged.matchedRows(),
                    merged.rewrittenFiles());

            StringWriter table = new StringWriter();
            try (Query query = rows.query(QUERY, At.newest())) {
                query.print(OutputFormat.TABLE, table);
            }
            Lines.print(out, "%n%s%n%n%s", QUERY, table);
            long changed = table.toString()
                    .lines()
                    .filter(line -> line.endsWith("in transit  delivered"))
                    .count();
            return appended.rows() == SHIPMENTS.rows() && merged.insertedRows() == 0 && changed == 1;
        }
    }
}
