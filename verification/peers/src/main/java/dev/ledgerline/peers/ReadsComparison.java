package dev.ledgerline.peers;

import dev.ledgerline.bench.Lines;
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
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.duck.Engine;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "reads",
        mixinStandardHelpOptions = true,
        sortOptions = false,
        usageHelpWidth = 120,
        description =
                "Time counts, LIMIT and filtered reads of the same real files through query, the Spark connector and Delta on Spark.")
final class ReadsComparison implements Callable<Integer> {
    private static final int WARM_UPS = 2;

    /** @param sql has one value, and %s for the table */
    private record Read(String title, String sql) {}

    private static final List<Read> READS = List.of(
            new Read("count", "SELECT count(*) FROM %s"),
            new Read("count of a day", "SELECT count(*) FROM %s WHERE event_date = DATE '2026-12-07'"),
            new Read("minimum and maximum", "SELECT max(shipment_id) - min(shipment_id) FROM %s"),
            new Read("LIMIT 10", "SELECT status FROM %s LIMIT 10"),
            new Read(
                    "ten minutes",
                    "SELECT sum(pieces) FROM %s WHERE event_time >= '2026-12-07 08:00:00' AND event_time < '2026-12-07 08:10:00'"),
            new Read("sum of a day", "SELECT sum(pieces) FROM %s WHERE event_date = DATE '2026-12-07'"),
            new Read("sum of all rows", "SELECT sum(pieces) FROM %s"));

    @Option(
            names = "--files",
            paramLabel = "N",
            converter = Count.class,
            description = "Of 100 rows each (default: 1000).")
    private long files = 1000;

    @Option(names = "--distant", description = "Use the distant store in place of a directory.")
    private boolean isDistant;

    @Option(
            names = "--rounds",
            paramLabel = "N",
            description = "Timed runs of each read, with the engines taking turns (default: ${DEFAULT-VALUE}).")
    private int rounds = 5;

    @Option(names = "--only", paramLabel = "REGEX", description = "The reads whose titles hold a match.")
    private Pattern only = Pattern.compile("");

    @Mixin
    private ClusterOptions options = new ClusterOptions();

    private final PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);

    @Override
    public Integer call() throws IOException {
        Shipments shipments = new Shipments(Math.toIntExact(files));
        List<DataFile> entries = new ArrayList<>();
        try (Engine model = Engine.open();
                Workspace workspace = workspace(empty -> entries.addAll(ShipmentFiles.write(
                        shipments,
                        shipments.definition(model),
                        empty.newFolder("files"),
                        Stores.open(RowsComparison.location(empty)))));
                Cluster cluster = new Cluster(workspace, options.settings());
                LedgerlineClient client = LedgerlineClient.connect(cluster.urls());
                RowsEngine.Remote spark = startSpark(workspace, cluster)) {
            model.execute("CREATE TABLE shipments AS " + shipments.all());
            client.create(Workspace.TABLE, shipments.definition(model)).commit(Actions.of(entries, List.of()));
            RowsComparison.checkpointDelta(spark);
            RowsEngine query = RowsComparison.engineOf(new Rows(client));
            List<UnaryOperator<String>> engines = List.of(
                    sql -> query.query(sql.formatted("shipments")),
                    sql -> spark.query(sql.formatted("ledger.shipments")),
                    sql -> spark.query(sql.formatted("shipments")));
            Lines.print(out, "%-22s%20s%20s%20s", "ms: median (worst)", "query", "Spark", "Delta on Spark");
            READS.stream()
                    .filter(read -> only.matcher(read.title()).find())
                    .forEach(
                            read -> measure(read, engines, model.text(read.sql().formatted("shipments"))));
        }
        Lines.print(out, "Every answer was right.");
        return 0;
    }

    private Workspace workspace(Consumer<Workspace> contents) {
        if (isDistant) {
            return Workspace.relayed(
                    options.scratch(),
                    new RelayedStore.Settings(Profile.DISTANT, 1, null, null),
                    options.settings(),
                    contents);
        }
        Workspace workspace = Workspace.empty(options.scratch(), Workspace.TABLE);
        contents.accept(workspace);
        return workspace;
    }

    /** On a directory it has a task for each core. */
    private RowsEngine.Remote startSpark(Workspace workspace, Cluster cluster) {
        int tasks =
                isDistant ? RowsComparison.PEER_THREADS : Runtime.getRuntime().availableProcessors();
        ProcessBuilder command = StepProcess.java(
                SparkRows.class,
                6 << 10,
                workspace,
                RowsComparison.location(workspace),
                Integer.toString(tasks),
                cluster.urls());
        return new RowsEngine.Remote(
                workspace.start(command.redirectError(ProcessBuilder.Redirect.INHERIT)), Duration.ofMinutes(30));
    }

    private void measure(Read read, List<UnaryOperator<String>> engines, String expected) {
        long[][] millis = new long[engines.size()][rounds];
        for (int round = -WARM_UPS; round < rounds; round++) {
            for (int engine = 0; engine < engines.size(); engine++) {
                long start = System.nanoTime();
                RowsComparison.require(
                        "Engine " + (engine + 1), expected, engines.get(engine).apply(read.sql()));
                millis[engine][Math.max(0, round)] = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
            }
        }
        out.printf(Locale.ROOT, "%-22s", read.title());
        for (long[] times : millis) {
            Arrays.sort(times);
            out.printf(Locale.ROOT, "%20s", times[rounds / 2] + " (" + times[rounds - 1] + ")");
        }
        out.println();
    }
}
