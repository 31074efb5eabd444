package dev.ledgerline.server.monitor;

import dev.ledgerline.core.cluster.members.DiskUse;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.disk.LocalDisk;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.upkeep.job.StatementBoard;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.eclipse.jetty.client.Request;

/** Metrics and the status page's data. All are answered without a lane, so that overload can be seen. */
public final class Monitor {
    public static final Duration SAMPLE_PERIOD = Duration.ofSeconds(1);

    private static final int KEPT_SAMPLES = 300;
    private static final int RATE_SAMPLES = 5;
    private static final int SAMPLES_PER_LOG_PERIOD = 10;

    private final RequestMetrics requests;
    private final Vitals vitals;
    private final Members members;
    private final StatementBoard statements;
    private final ClusterActivity cluster;
    private final String url;
    private final String store;
    private final Instant started = Instant.now();
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long samplesTaken;

    private record Sample(
            long millis,
            long residentBytes,
            Map<String, Long> memory,
            RecentLatency.Summary commits,
            RecentLatency.Summary plans) {}

    private record LaneStatus(String name, int places, int running, int waiting) {}

    private record MemberStatus(String url, boolean alive, boolean ready, DiskUse disk) {}

    private record Status(
            String url,
            String store,
            Instant started,
            long budgetBytes,
            long residentLimitBytes,
            long peakResidentBytes,
            long diskBytes,
            long spillCapBytes,
            int connections,
            List<LaneStatus> lanes,
            List<MemberStatus> members,
            List<Sample> samples) {}

    public Monitor(
            RequestMetrics requests,
            Vitals vitals,
            Ledger ledger,
            StatementBoard statements,
            Function<String, Request> peerRequests,
            String url,
            String store) {
        this.requests = requests;
        this.vitals = vitals;
        this.members = ledger.members();
        this.statements = statements;
        this.cluster = new ClusterActivity(members, peerRequests, this::activity);
        this.url = url;
        this.store = store;
        requests.registry.register(new StateMetrics(vitals, ledger, statements));
    }

    public List<Route> routes() {
        Stream<Route> own = Stream.of(
                Route.of("metrics", "GET /metrics", Role.READ, this::sendMetrics),
                Route.of("status", "GET /status", Role.READ, exchange -> exchange.sendJson(200, status())));
        return Stream.concat(own, cluster.routes().stream()).toList();
    }

    /** To be called once every {@link #SAMPLE_PERIOD}. */
    public void sample() {
        takeSample();
        requests.tables.age();
        cluster.expire();
    }

    private synchronized void takeSample() {
        if (samples.size() == KEPT_SAMPLES) {
            samples.removeFirst();
        }
        samples.add(new Sample(
                System.currentTimeMillis(),
                vitals.residentBytes(),
                vitals.memoryByUse(),
                requests.commits.take(),
                requests.plans.take()));
        if (++samplesTaken % SAMPLES_PER_LOG_PERIOD == 0) {
            requests.failureLog.endPeriod();
            requests.slowLog.endPeriod();
        }
    }

    private synchronized RecentActivity activity() {
        return new RecentActivity(
                1, rate(Sample::commits), rate(Sample::plans), requests.tables.current(), statements.roster());
    }

    private double rate(Function<Sample, RecentLatency.Summary> kind) {
        List<Sample> recent = samples.stream()
                .skip(Math.max(0, samples.size() - RATE_SAMPLES - 1))
                .toList();
        long millis = recent.isEmpty() ? 0 : recent.get(recent.size() - 1).millis - recent.get(0).millis;
        long count = recent.stream()
                .skip(1)
                .map(kind)
                .mapToLong(RecentLatency.Summary::count)
                .sum();
        return millis <= 0 ? 0 : 1000.0 * count / millis;
    }

    private synchronized Status status() {
        LocalDisk disk = vitals.resources().disk();
        List<LaneStatus> lanes = vitals.admission().lanes().stream()
                .map(lane -> new LaneStatus(lane.name(), lane.places(), lane.running(), lane.waiting()))
                .toList();
        return new Status(
                url,
                store,
                started,
                vitals.budgetBytes(),
                vitals.residentLimitBytes(),
                vitals.peakResidentBytes(),
                disk.usedBytes(),
                disk.capBytes(),
                vitals.connections().getAsInt(),
                lanes,
                members.all().stream()
                        .map(member -> new MemberStatus(
                                member.address(),
                                member.isAlive(),
                                member.isReady(),
                                member.report().disk()))
                        .toList(),
                List.copyOf(samples));
    }

    private void sendMetrics(Exchange exchange) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, requests.registry.scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        exchange.send(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
    }
}
