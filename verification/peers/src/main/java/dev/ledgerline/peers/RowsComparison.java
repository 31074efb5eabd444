package dev.ledgerline.peers;

import dev.ledgerline.api.At;
import dev.ledgerline.bench.Lines;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.command.ClusterOptions;
import dev.ledgerline.bench.command.Count;
import dev.ledgerline.bench.relay.Profile;
import dev.ledgerline.bench.rig.Cluster;
import dev.ledgerline.bench.rig.RelayedStore;
import dev.ledgerline.bench.rig.Workspace;
import dev.ledgerline.bench.rows.Shipments;
import dev.ledgerline.client.Actions;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.query.Query;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.source.TextOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "rows",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        usageHelpWidth = 120,
        description =
                "Query one shipment and merge 500 scattered corrections, on real files in the distant store, beside delta-rs and Delta on Spark.")
final class RowsComparison implements Callable<Integer> {
    /** Far more than they take by default, since they mostly wait for the store. */
    static final int PEER_THREADS = 64;

    private static final String CLUSTER = "OPTIMIZE shipments ZORDER BY (shipment_id)";
    private static final int QUERIES = 4;
    private static final int CORRECTIONS = 500;
    private static final String QUERY =
            "SELECT concat(count(*), ' ', sum(pieces), ' ', max(tracking_code)) FROM shipments WHERE shipment_id = ";

    @Option(
            names = "--files",
            paramLabel = "N",
            converter = Count.class,
            description = "Of 100 rows each (default: 100k).")
    private long files = 100_000;

    @Option(
            names = "--python",
            paramLabel = "PROGRAM",
            description = "One with deltalake and pyarrow (default: ${DEFAULT-VALUE}).")
    private String python = "python3";

    @Option(
            names = "--clustered",
            description = "Time the peers only once clustered, and cluster a local copy of the rows. That saves hours.")
    private boolean isOnlyClustered;

    @Option(names = "--requests", description = "Also print the store's requests after each step.")
    private boolean showsRequests;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            description = "For one step of a peer (default: ${DEFAULT-VALUE}).")
    private int patienceSeconds = 1800;

    @Mixin
    private ClusterOptions options = new ClusterOptions();

    private final PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    private int merges;

    @Override
    public Integer call() throws IOException {
        Shipments shipments = new Shipments(Math.toIntExact(files));
        RelayedStore.Settings distant = new RelayedStore.Settings(Profile.DISTANT, 1, null, null);
        List<DataFile> entries = new ArrayList<>();
        try (Engine model = Engine.open();
                Workspace workspace = Workspace.relayed(
                        options.scratch(),
                        distant,
                        options.settings(),
                        empty -> entries.addAll(ShipmentFiles.write(
                                shipments,
                                shipments.definition(model),
                                empty.newFolder("files"),
                                Stores.open(location(empty)))))) {
            model.execute("CREATE TABLE shipments AS " + shipments.all());
            BiConsumer<String, RowsEngine> measure = (name, engine) -> measure(
                    name, engine, shipments, model, workspace.relayedStore().orElseThrow());
            try (Cluster cluster = new Cluster(workspace, options.settings());
                    LedgerlineClient client = LedgerlineClient.connect(cluster.urls())) {
                TableClient table = client.create(Workspace.TABLE, shipments.definition(model));
                table.commit(Actions.of(entries, List.of()));
                Process worker = cluster.startWorker();
                Lines.print(
                        out,
                        "One worker filled in the keys of %,d files in %.1f s.%n",
                        files,
                        seconds(() -> awaitKeys(table)));
                Lines.print(
                        out,
                        "%-28s %11s %26s %9s %9s %9s",
                        "seconds and GETs",
                        "first query",
                        "three more",
                        "GETs each",
                        "merge",
                        "GETs");
                measure.accept("Ledgerline", engineOf(new Rows(client)));
                worker.destroy();
            }
            measurePeers(
                    workspace, isOnlyClustered ? Shipments.save(model, "FROM shipments", "parquet") : null, measure);
        }
        Lines.print(out, "Every answer that has a time was right.");
        return 0;
    }

    private static void awaitKeys(TableClient table) {
        while (table.keyProgress().filesWithoutKeys() > 0) {
            Threads.sleep(Duration.ofMillis(100));
        }
        table.commit(Actions.none());
    }

    private void measurePeers(Workspace workspace, @Nullable Path localCopy, BiConsumer<String, RowsEngine> measure)
            throws IOException {
        try (RowsEngine.Remote spark = start(
                workspace,
                StepProcess.java(SparkRows.class, 12 << 10, workspace, location(workspace), "" + PEER_THREADS))) {
            checkpointDelta(spark);
            if (localCopy == null) {
                measure.accept("Delta on Spark", spark);
                measureDeltaRs(workspace, engine -> measure.accept("delta-rs", engine));
            } else {
                spark.query("INSERT OVERWRITE shipments SELECT * FROM parquet.`" + localCopy + "`");
            }
            Lines.print(out, "Spark clustered each day by shipment_id in %.1f s.", seconds(() -> spark.query(CLUSTER)));
            measure.accept("Delta on Spark, clustered", spark);
            // A merge leaves the rows that it rewrites in any order.
            spark.query(CLUSTER);
            measureDeltaRs(workspace, engine -> measure.accept("delta-rs, clustered", engine));
        }
    }

    static void checkpointDelta(RowsEngine spark) {
        spark.query("ALTER TABLE shipments SET TBLPROPERTIES (delta.checkpointInterval = 1)");
        spark.query("ALTER TABLE shipments UNSET TBLPROPERTIES (delta.checkpointInterval)");
    }

    /** The comparison goes on if it fails. */
    private void measureDeltaRs(Workspace workspace, Consumer<RowsEngine> measure) throws IOException {
        try (InputStream script = Objects.requireNonNull(getClass().getResourceAsStream("delta_rs.py"));
                RowsEngine.Remote engine = start(
                        workspace,
                        new ProcessBuilder(
                                python,
                                "-c",
                                new String(script.readAllBytes(), StandardCharsets.UTF_8),
                                location(workspace),
                                "" + PEER_THREADS))) {
            measure.accept(engine);
        } catch (IllegalStateException failure) {
            Lines.print(out, " delta-rs failed: %s", String.valueOf(failure.getMessage()));
        }
    }

    private RowsEngine.Remote start(Workspace workspace, ProcessBuilder command) {
        return new RowsEngine.Remote(
                workspace.start(command.redirectError(ProcessBuilder.Redirect.INHERIT)),
                Duration.ofSeconds(patienceSeconds));
    }

    private void measure(String name, RowsEngine engine, Shipments shipments, Engine model, RelayedStore store) {
        double[] queries = new double[QUERIES];
        for (int i = 0; i < QUERIES; i++) {
            String sql = QUERY + shipments.shipment(i, QUERIES);
            String expected = model.list(sql, row -> row.getString(1)).get(0);
            queries[i] = seconds(() -> require(name, expected, engine.query(sql)));
            if (i == 0) {
                takeGets(store);
            }
        }
        long queryGets = takeGets(store) / (QUERIES - 1);
        out.printf(
                Locale.ROOT,
                "%-28s %11.2f %8.2f %8.2f %8.2f %,9d",
                name,
                queries[0],
                queries[1],
                queries[2],
                queries[3],
                queryGets);
        String status = "corrected " + merges;
        Path source = Shipments.save(model, shipments.corrections(CORRECTIONS, merges++, status), "parquet");
        double merge = seconds(() -> require(name, (long) CORRECTIONS, engine.merge(source)));
        Lines.print(out, " %9.1f %,9d", merge, takeGets(store));
    }

    private long takeGets(RelayedStore store) {
        String report = store.takeReport();
        if (showsRequests) {
            Lines.print(out, "%n%s", report);
        }
        return Pattern.compile("(?m)^GET.{9} +([\\d,]+)")
                .matcher(report)
                .results()
                .mapToLong(row -> Long.parseLong(row.group(1).replace(",", "")))
                .sum();
    }

    static RowsEngine engineOf(Rows rows) {
        return new RowsEngine() {
            @Override
            public String query(String sql) {
                StringBuilder answer = new StringBuilder();
                try (Query query = rows.query(sql, At.newest())) {
                    query.read(result -> answer.append(result.next() ? result.getString(1) : ""));
                }
                return answer.toString();
            }

            @Override
            public long merge(Path source) {
                return rows.merge(
                                Workspace.TABLE, source, Shipments.EVENT, TextOptions.DEFAULTS, RewriteOptions.DEFAULTS)
                        .matchedRows();
            }
        };
    }

    static void require(String name, Object expected, Object given) {
        if (!expected.equals(given)) {
            throw new IllegalStateException(name + " answered " + given + " in place of " + expected + ".");
        }
    }

    static String location(Workspace workspace) {
        return workspace.store() + "/" + Workspace.TABLE;
    }

    private static double seconds(Runnable work) {
        long start = System.nanoTime();
        work.run();
        return (System.nanoTime() - start) / 1e9;
    }
}
