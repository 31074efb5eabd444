package dev.ledgerline.server;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.cluster.members.Shares;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.Sizes;
import dev.ledgerline.core.table.Ledger;
import dev.ledgerline.core.table.Maintenance;
import dev.ledgerline.core.upkeep.job.StatementBoard;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.http.HttpListener;
import dev.ledgerline.server.http.Route;
import dev.ledgerline.server.http.Site;
import dev.ledgerline.server.iceberg.IcebergCatalog;
import dev.ledgerline.server.iceberg.manifests.ManifestLoads;
import dev.ledgerline.server.monitor.CommitRates;
import dev.ledgerline.server.monitor.Monitor;
import dev.ledgerline.server.monitor.RequestMetrics;
import dev.ledgerline.server.monitor.StaticPages;
import dev.ledgerline.server.monitor.Vitals;
import dev.ledgerline.server.peer.HttpLenders;
import dev.ledgerline.server.peer.HttpPeers;
import dev.ledgerline.server.peer.MemberRoutes;
import dev.ledgerline.server.peer.PeerRoutes;
import dev.ledgerline.server.peer.QueuesInFailover;
import dev.ledgerline.server.readiness.PlanSamples;
import dev.ledgerline.server.readiness.Readiness;
import dev.ledgerline.server.readiness.ReadinessRoutes;
import dev.ledgerline.server.routes.Api;
import dev.ledgerline.server.routes.VersionWatch;
import dev.ledgerline.server.security.Guard;
import dev.ledgerline.server.security.PemFiles;
import dev.ledgerline.server.security.Tokens;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running coordinator. */
public final class Coordinator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    private static final Duration DRAIN_TIME = Duration.ofSeconds(10);
    private static final Duration LAST_REPLIES_TIME = Duration.ofSeconds(1);

    private final String url;
    private final List<Route> routes;
    private final HttpListener listener;
    private final Ledger ledger;
    private final Maintenance maintenance;
    private final VersionWatch watch;
    private final StatementBoard statements = new StatementBoard();
    private final Readiness readiness;
    private final Deque<AutoCloseable> parts;
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();

    /** Starts a coordinator, and returns once it serves requests. */
    public static Coordinator start(CoordinatorConfig config) {
        Deque<AutoCloseable> parts = new ArrayDeque<>();
        try {
            return new Coordinator(config, parts);
        } catch (RuntimeException e) {
            parts.forEach(Coordinator::closePart);
            throw e;
        }
    }

    /** Settings are checked first, so that a mistake in them leaves no trace in the store. */
    private Coordinator(CoordinatorConfig config, Deque<AutoCloseable> parts) {
        this.parts = parts;
        Address address = new Address(config);
        Stores.prepare(config.store());
        Tokens tokens = config.tokenFile() == null ? null : new Tokens(config.tokenFile());
        Guard guard = new Guard(tokens, address.isLoopback(), address.hosts());
        CoordinatorConfig.Tls pem = config.tls();
        SSLContext tls = pem == null ? null : PemFiles.toContext(pem.certificate(), pem.key());
        Admission admission = Admission.forHeap(config.heapBytes(), Stores.isRemote(config.store()));
        RequestMetrics requests = new RequestMetrics();
        listener = own(new HttpListener(address.socket(), tls, admission, requests));
        url = address.url(listener.port());

        long coreBytes = config.heapBytes() - Admission.reservedBytes(config.heapBytes());
        Resources resources = own(Resources.open(coreBytes, config.localDir(), config.spillCapBytes()));
        HttpPeers peers = own(new HttpPeers(url, tokens, tls, admission.threads()));
        ledger = Stores.openChecked(config.store(), resources, store -> {
            Ledger opened = own(new Ledger(store, resources, peers, config.proof()));
            opened.beginLoading();
            return opened;
        });

        PlanSamples samples = new PlanSamples();
        readiness = own(new Readiness(ledger, peers::authorized, samples));
        ReadinessRoutes standing = new ReadinessRoutes(ledger, readiness, samples);
        Shares shares = Shares.attach(ledger.members(), ledger.store(), resources.disk(), new HttpLenders(peers));
        watch = own(new VersionWatch(ledger, admission.reads()));

        Vitals vitals = new Vitals(resources, admission, listener::connections);
        Monitor monitor = new Monitor(requests, vitals, ledger, statements, peers::authorized, url, ledger.location());
        routes = Stream.of(
                        Api.routes(ledger, resources, admission, watch, samples, statements),
                        standing.routes(),
                        new PeerRoutes(ledger, admission.peers(), admission.followers()).routes(),
                        new MemberRoutes(ledger, shares, admission).routes(),
                        new IcebergCatalog(
                                        ledger,
                                        resources,
                                        admission,
                                        own(new ManifestLoads(ledger, resources, admission)))
                                .routes(),
                        monitor.routes(),
                        StaticPages.routes())
                .flatMap(List::stream)
                .toList();
        CommitRates rates = new CommitRates();
        listener.serve(new Site(
                routes,
                (exchange, role) -> {
                    standing.introduce(exchange);
                    guard.check(exchange, role);
                },
                IcebergCatalog::errorFormat,
                rates::sequencing));
        maintenance = own(Maintenance.start(ledger));

        QueuesInFailover queues = new QueuesInFailover(admission, peers, ledger);
        Ticker ticker = own(new Ticker());
        ticker.every(Duration.ofMillis(250), () -> {
            queues.review();
            listener.enforceDeadlines();
            admission.uploads().cutOffStalled(resources.memory().isStarved(MemoryBudget.Use.COMMIT) ? 1 : 0);
        });
        readiness.start();
        ticker.every(Readiness.TICK, readiness::tick);
        ticker.every(Duration.ofMillis(50), watch::poll);
        ticker.every(StatementBoard.TICK, statements::tick);
        ticker.every(Monitor.SAMPLE_PERIOD, monitor::sample);
        ticker.every(Duration.ofSeconds(1), () -> rates.sample(ledger.statusOfAwake()));
        if (tokens != null) {
            ticker.every(Duration.ofSeconds(1), tokens::reload);
        }
        LOG.info("Serving {} at {} with {} of heap", ledger.location(), url, Sizes.describe(config.heapBytes()));
    }

    /** Where clients and other coordinators reach this one, without a trailing slash. */
    public String url() {
        return url;
    }

    Members members() {
        return ledger.members();
    }

    List<Route> routes() {
        return routes;
    }

    /** Blocks until the process is told to stop (SIGTERM or Ctrl-C), then drains and hands over. */
    public void serveUntilTerminated() {
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "shutdown"));
        stopped.join();
    }

    /** Refuses new requests, lets those in flight finish, hands its tables over, and stops. */
    @Override
    public synchronized void close() {
        if (stopped.isDone()) {
            return;
        }
        LOG.info("Stopping: finishing the requests in flight");
        closeNow(readiness);
        listener.refuseNewRequests();
        watch.stop();
        statements.stop();
        long unfinished = listener.awaitRequests(DRAIN_TIME);
        closeNow(maintenance);
        ledger.resign();
        // Other coordinators whose calls met the handover are still owed the news.
        listener.awaitRequests(LAST_REPLIES_TIME);
        closeNow(listener);
        parts.forEach(Coordinator::closePart);
        LOG.info("Stopped{}", unfinished == 0 ? "" : ", cutting off " + unfinished + " requests");
        stopped.complete(null);
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.push(part);
        return part;
    }

    private void closeNow(AutoCloseable part) {
        parts.remove(part);
        closePart(part);
    }

    private static void closePart(AutoCloseable part) {
        try {
            part.close();
        } catch (Exception e) {
            LOG.warn("Could not stop {} cleanly: {}", part.getClass().getSimpleName(), e.toString());
        }
    }
}
