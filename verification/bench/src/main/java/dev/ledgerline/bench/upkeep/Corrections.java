package dev.ledgerline.bench.upkeep;

import dev.ledgerline.api.MergeInfo;
import dev.ledgerline.api.MergeRequest;
import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.rows.Shipments;
import dev.ledgerline.client.DataFile;
import dev.ledgerline.client.LedgerlineClient;
import dev.ledgerline.client.MergeClient;
import dev.ledgerline.client.Plan;
import dev.ledgerline.client.TableClient;
import dev.ledgerline.rows.Rows;
import dev.ledgerline.rows.duck.Engine;
import dev.ledgerline.rows.rewrite.RewriteOptions;
import dev.ledgerline.rows.rewrite.RewriteReport;
import dev.ledgerline.rows.source.TextOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Changes recent events, which are those that packing is working on. Thread-safe. */
final class Corrections {
    private static final int EVENTS_PER_MERGE = 10;

    private final TableClient table;
    private final Rows rows;
    private final Model model;
    private final ToLongFunction<Random> recentEvent;
    private final AtomicLong revisions = new AtomicLong();
    private final Set<Long> deleted = ConcurrentHashMap.newKeySet();
    private final Queue<Planned> planned = new ConcurrentLinkedQueue<>();

    /** A merge had planned these paths, and was open from one version until at least the other. */
    record Planned(long readVersion, long openAt, List<String> paths) {}

    Corrections(LedgerlineClient client, TableClient table, Model model, ToLongFunction<Random> recentEvent) {
        this.table = table;
        this.rows = new Rows(client);
        this.model = model;
        this.recentEvent = recentEvent;
    }

    void merge(Random random) {
        Set<Long> events = Stream.generate(() -> recentEvent.applyAsLong(random))
                .limit(EVENTS_PER_MERGE)
                .collect(Collectors.toSet());
        long revision = revisions.incrementAndGet();
        try (Engine engine = Engine.open()) {
            Path source = Shipments.save(
                    engine, Events.select("SELECT unnest(" + events + "::BIGINT[]) AS event_id", revision), "parquet");
            RewriteReport report = rows.merge(
                    table.name(), source, List.of(Events.KEY), TextOptions.DEFAULTS, RewriteOptions.DEFAULTS);
            model.merged(report.version(), events, revision);
        }
    }

    /** Only the shipment prunes, so it plans nearly all small files. */
    void delete(Random random) {
        long event = recentEvent.applyAsLong(random);
        if (deleted.add(event)) {
            String where = "shipment_id = %s AND abs(event_id) = %s".formatted(Events.shipmentOf(event), event);
            model.deleted(
                    rows.delete(table.name(), where, RewriteOptions.DEFAULTS).version(), event);
        }
    }

    /** Keeps a merge open for a moment. The other two would hide a loss to packing, since they start again. */
    void plan(Random random) {
        MergeInfo opened = table.openMerge(MergeRequest.of("event_id >= " + recentEvent.applyAsLong(random), 1));
        MergeClient merge = table.merge(opened.id());
        List<String> paths;
        try (Plan plan = merge.task(0, false)) {
            paths = plan.toList().stream().map(DataFile::path).toList();
        }
        Threads.sleep(Duration.ofSeconds(1));
        planned.add(new Planned(opened.readVersion(), table.describe().version(), paths));
        merge.abandon();
    }

    List<Planned> planned() {
        return List.copyOf(planned);
    }
}
