package dev.ledgerline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.KnownBug;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Sequencing;
import dev.ledgerline.core.plan.IndexPending;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.server.Reply;
import dev.ledgerline.server.Served;
import dev.ledgerline.server.Wire;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.monitor.RequestMetrics;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The listener with routes that hang and fail on demand. */
class HttpListenerTest {
    private final Admission admission = Admission.forHeap(32 << 20);
    private final HttpListener listener = new HttpListener(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, admission, new RequestMetrics());
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private final AtomicInteger openSources = new AtomicInteger();
    private final AtomicInteger started = new AtomicInteger();
    private final AtomicInteger postponed = new AtomicInteger();
    private final List<Wire> wires = new ArrayList<>();

    @BeforeEach
    void serve() {
        List<Route> routes = List.of(
                Route.of("probe", "GET /probe", Role.ANYONE, Exchange::sendNoContent),
                Route.of("hang", "GET /hang/{lane}/{table}", Role.ANYONE, this::hang),
                Route.of("write", "GET /write", Role.ANYONE, this::write),
                Route.of("postpone", "GET /postpone", Role.ANYONE, this::postpone),
                Route.of("list", "GET /list?pieces&lines", Role.ANYONE, this::listThenFail));
        listener.serve(new Site(routes, (exchange, role) -> {}, path -> Problem.PROBLEM_JSON, () -> Sequencing.NONE));
    }

    @AfterEach
    void stop() {
        released.complete(null);
        wires.forEach(Wire::close);
        listener.close();
    }

    @Test
    void probesAreAnsweredWhileEveryPlaceIsTaken() {
        for (int lane = 0; lane < admission.lanes().size(); lane++) {
            for (int table = 0; table <= admission.lanes().get(lane).places(); table++) {
                get("/hang/" + lane + "/" + table);
            }
        }
        Served.await("all lanes are full", () -> admission.lanes().stream().allMatch(lane -> lane.waiting() == 1));
        List<Wire> hanging = List.copyOf(wires);

        get("/probe").reply().expect(204);
        released.complete(null);
        hanging.forEach(wire -> wire.reply().expect(204));
    }

    @Test
    void connectionsAreRefusedUntilItServes() {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), listener.port());
        listener.close();

        try (HttpListener restarted = new HttpListener(address, null, admission, new RequestMetrics())) {
            assertThatThrownBy(() -> new Socket(address.getAddress(), address.getPort()).close())
                    .isInstanceOf(ConnectException.class);

            Route probe = Route.of("probe", "GET /probe", Role.ANYONE, Exchange::sendNoContent);
            restarted.serve(new Site(
                    List.of(probe), (exchange, role) -> {}, path -> Problem.PROBLEM_JSON, () -> Sequencing.NONE));
            try (Wire wire = new Wire("http://127.0.0.1:" + restarted.port())) {
                wire.begin("GET /probe").reply().expect(204);
            }
        }
    }

    @Test
    void overloadGetsBusyWithARetryAfter() {
        int upkeep = admission.lanes().indexOf(admission.upkeep());
        for (int i = 0; i < 18; i++) {
            get("/hang/" + upkeep + "/t");
        }
        Served.await("the queue is full", () -> admission.upkeep().waiting() == 16);

        Reply refused = get("/hang/" + upkeep + "/t").reply();
        assertThat(refused.problem(503, "busy")).contains("Nothing was written");
        assertThat(refused.headers()).containsEntry("retry-after", "1");
    }

    @Test
    void aRequestWhoseClientHasGoneOrWhoseTimeIsUpIsNotStarted() throws Exception {
        String path = "/hang/" + admission.lanes().indexOf(admission.upkeep()) + "/t";
        List<Wire> patient = List.of(get(path), get(path), get(path), get(path, "Ledgerline-Timeout-Ms: 600000"));
        Served.await("the lane is full", () -> admission.upkeep().waiting() == 2);
        get(path).close();
        Wire halfClosed = get(path).stopSending();
        Wire late = get(path, "Ledgerline-Timeout-Ms: 100");
        Served.await("all wait", () -> admission.upkeep().waiting() == 5);

        Thread.sleep(Steps.UNWATCHED_WAIT.toMillis() + 50);
        released.complete(null);

        patient.forEach(wire -> wire.reply().expect(204));
        assertThat(halfClosed.reply().problem(503, "busy")).contains("closed its side");
        assertThat(late.reply().problem(503, "busy")).contains("Ledgerline-Timeout-Ms");
        Served.await("the lane is idle", () -> admission.upkeep().running() == 0);
        assertThat(started).hasValue(patient.size());
        patient.forEach(wire -> wire.begin("GET /probe").reply().expect(204));
    }

    @Test
    void writesThatWaitForTheirSequencerKeepNewOnesUnstartedAndRepliesTellOfTheOverload() {
        assertThat(get("/probe").reply().headers()).doesNotContainKey("ledgerline-overloaded");
        Wire first = get("/write");
        Served.await("the first has begun", () -> started.get() == 1);
        Served.await("some are held back", () -> {
            for (int i = 0; i < 10; i++) {
                get("/write");
            }
            return admission.commits().waiting() > 0 && admission.commits().running() == 0;
        });

        // A fresh one, since an overloaded lane refuses those that have waited.
        Served.await("it says so", () -> {
            get("/write");
            admission.commits().noteAbandoned();
            listener.enforceDeadlines();
            return get("/probe").reply().headers().containsKey("ledgerline-overloaded");
        });

        released.complete(null);
        first.reply().expect(204);
        Served.await("all have gone on", () -> admission.commits().waiting() == 0);
        listener.enforceDeadlines();
        assertThat(get("/probe").reply().headers()).doesNotContainKey("ledgerline-overloaded");
    }

    @Test
    void aTimeoutThatIsNoNumberIsRefused() {
        assertThat(get("/probe", "Ledgerline-Timeout-Ms: 2s").reply().problem(400, "bad_request"))
                .contains("milliseconds");
    }

    @Test
    void plansThatWaitForAnIndexHoldNoPlaceAndAreRunAgainWhenItIsBuilt() {
        int plans = 3 * admission.reads().places();
        for (int i = 0; i < plans; i++) {
            get("/postpone");
        }
        Served.await(
                "all have left the lane",
                () -> postponed.get() == plans && admission.reads().running() == 0);

        released.complete(null);
        wires.forEach(wire -> wire.reply().expect(204));
    }

    @Test
    void idleConnectionsMakeRoomAtTheLimit() {
        for (int i = 0; i < admission.maxConnections() + 50; i++) {
            wires.add(new Wire("http://127.0.0.1:" + listener.port()));
        }
        get("/probe").reply().expect(204);
        assertThat(listener.connections()).isLessThanOrEqualTo(admission.maxConnections());
    }

    @Test
    void aListingThatFailsEarlyGetsAProblem() {
        get("/list?pieces=3").reply().problem(500, "corrupt");
        assertThat(openSources).hasValue(0);
    }

    @Test
    void aListingThatFailsMidwayIsCutOff() {
        assertThatThrownBy(get("/list?pieces=3000")::reply).isInstanceOf(UncheckedIOException.class);
        Served.await(
                "the source is closed",
                () -> openSources.get() == 0 && admission.streams().running() == 0);
    }

    @Test
    void itsRepeatNamesTheDamage() {
        assertThatThrownBy(get("/list?pieces=3000")::reply).isInstanceOf(UncheckedIOException.class);

        assertThat(get("/list?pieces=3000").reply().problem(500, "corrupt")).contains("A part is damaged.");
    }

    @Test
    void linesThatBreakOffEndWithTheDamageAndAskForARepeat() {
        String sent = get("/list?pieces=3000&lines=true").untilClosed();

        assertThat(sent.lines().filter(line -> line.startsWith("{\"error\":")))
                .singleElement()
                .asString()
                .contains("\"code\":\"busy\"", "A part is damaged.");
        assertThat(sent).doesNotContain("\r\n0\r\n");
        Served.await(
                "all is given back",
                () -> openSources.get() == 0 && admission.streams().running() == 0);
        get("/list?pieces=3000&lines=true").reply().problem(500, "corrupt");
    }

    @Test
    @KnownBug(value = "deep-damage-breaks-one-reply", failsWith = "The reply is cut off")
    void soDoesTheFirstReply() {
        assertThatCode(get("/list?pieces=3000")::reply).doesNotThrowAnyException();
    }

    @Test
    void aRequestThatTheStopCutsShortIsNotCalledBad() {
        for (int i = 0; i < 20; i++) {
            // In one piece, so that the first reply shows that the rest has been read.
            wires.add(new Wire("http://127.0.0.1:" + listener.port())
                    .send("GET /probe HTTP/1.1\r\nHost: localhost\r\n\r\nGET /probe HTTP/1.1\r\nHost: localhost\r\n"));
        }
        wires.forEach(wire -> wire.reply().expect(204));

        listener.close();

        wires.forEach(wire -> assertThatThrownBy(wire::reply).isInstanceOf(UncheckedIOException.class));
    }

    private Wire get(String path, String... headers) {
        Wire wire = new Wire("http://127.0.0.1:" + listener.port()).begin("GET " + path, headers);
        wires.add(wire);
        return wire;
    }

    private void hang(Exchange exchange) {
        exchange.runIn(admission.lanes().get((int) exchange.path().number("lane")), () -> {
            started.incrementAndGet();
            released.join();
            exchange.sendNoContent();
        });
    }

    private void write(Exchange exchange) {
        Pending<Void> write = new Pending<>(released.thenApply(unused -> true), released::join);
        exchange.runIn(admission.commits(), () -> {
            started.incrementAndGet();
            exchange.steps().awaitHoldingOthersBack(write, 0, admission.commits(), done -> exchange.sendNoContent());
        });
    }

    private void postpone(Exchange exchange) {
        exchange.runIn(admission.reads(), () -> {
            if (!released.isDone()) {
                postponed.incrementAndGet();
                throw new IndexPending(released);
            }
            exchange.sendNoContent();
        });
    }

    private void listThenFail(Exchange exchange) {
        long pieces = exchange.query().number("pieces");
        String type = exchange.query().flag("lines") ? MediaTypes.JSON_LINES : "text/plain";
        exchange.runIn(
                admission.reads(),
                () -> ListingReply.send(exchange, type, reader -> reader.accept(new Failing(pieces))));
    }

    private final class Failing implements ListingSource.Source {
        private long pieces;

        Failing(long pieces) {
            this.pieces = pieces;
            openSources.incrementAndGet();
        }

        @Override
        public ByteBuffer next() {
            if (pieces-- == 0) {
                throw new LedgerlineException(ErrorCode.CORRUPT, "A part is damaged.");
            }
            return ByteBuffer.wrap("line\n".repeat(200).getBytes(UTF_8));
        }

        @Override
        public void close() {
            openSources.decrementAndGet();
        }
    }
}
