package dev.ledgerline.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.Sequencing;
import dev.ledgerline.core.cluster.CallOrigin;
import dev.ledgerline.core.cluster.Health;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.sequence.RollCall;
import dev.ledgerline.server.Served;
import dev.ledgerline.server.admission.Admission;
import dev.ledgerline.server.admission.Caller;
import dev.ledgerline.server.admission.Lane;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.HttpListener;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.http.Problem;
import dev.ledgerline.server.http.Role;
import dev.ledgerline.server.http.Route;
import dev.ledgerline.server.http.Site;
import dev.ledgerline.server.monitor.RequestMetrics;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.eclipse.jetty.client.HttpClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpPeersTest {
    private static final byte[] MESSAGE = {1, 2, 3};

    private final HttpPeers peers = new HttpPeers("http://self", null, null, 4);
    private final HttpListener peer = new HttpListener(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            Admission.forHeap(128 << 20),
            new RequestMetrics());

    @AfterEach
    void stop() {
        peers.close();
        peer.close();
    }

    @Test
    void aSlowCallIsAwaitedForAsLongAsPingsAreAnswered() {
        byte[] message = new byte[300_000];
        new Random(1).nextBytes(message);
        AtomicInteger pings = new AtomicInteger();
        CompletableFuture<Void> pingedOften = new CompletableFuture<>();
        String address = serve(
                ping -> {
                    ping.sendNoContent();
                    if (pings.incrementAndGet() == 6) {
                        pingedOften.complete(null);
                    }
                },
                call -> call.runWithBody(call.admission().peers(), body -> {
                    pingedOften.join();
                    call.send(200, MediaTypes.BYTES, body);
                }));
        assertThat(peers.call(address, "t", message).finish()).isEqualTo(message);
    }

    @Test
    void aCallThatALivingPeerNeverNamesIsGivenUpThoughNoThreadWaitsForIt() {
        String address = serve(Exchange::sendNoContent, lost -> {});
        Pending<byte[]> call = peers.call(address, "t", MESSAGE);

        assertThat(call.smooth()).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(false);
        assertThatThrownBy(call::finish).isInstanceOf(PeerUnreachableException.class);
    }

    @Test
    void aCallAsksForAThreadOnceItsStuckPeerIsGivenUp() {
        Set<String> calls = ConcurrentHashMap.newKeySet();
        String address = serve(
                ping -> ping.sendJson(200, Pulse.of(List.of("t"), calls)),
                call -> calls.add(call.header(PeerRoutes.CALL_HEADER)));

        assertThat(peers.call(address, "t", MESSAGE, Health.STUCK::equals).smooth())
                .succeedsWithin(Duration.ofSeconds(25))
                .isEqualTo(false);
    }

    @Test
    void aCallThatThePeerNamesIsAwaitedPastThatLimit() {
        Map<String, Exchange> calls = new ConcurrentHashMap<>();
        AtomicInteger pings = new AtomicInteger();
        String address = serve(
                ping -> {
                    ping.sendJson(200, Pulse.of(List.of(), calls.keySet()));
                    if (pings.incrementAndGet() == 3) {
                        calls.values().forEach(call -> call.send(200, MediaTypes.BYTES, MESSAGE));
                    }
                },
                call -> call.body().readAll(100, body -> calls.put(call.header(PeerRoutes.CALL_HEADER), call)));

        assertThat(peers.call(address, "t", MESSAGE).smooth())
                .succeedsWithin(Duration.ofMinutes(1))
                .isEqualTo(true);
    }

    @Test
    void aPeerThatIsStuckOnOneTableStillSequencesOthers() {
        String address = serve(ping -> ping.sendJson(200, Pulse.of(List.of("sick"), Set.of())), neverAnswered -> {});

        Served.await("it answers", () -> peers.health(address, "good") == Health.SOUND);
        assertThat(peers.health(address, "sick")).isEqualTo(Health.STUCK);
        assertThatThrownBy(() -> peers.call(address, "sick", MESSAGE, Health.STUCK::equals)
                        .finish())
                .hasMessageContaining("its store fails for this table");
    }

    /** {@code SlowSequencerTest} shows that a follower whose store is quick agrees at the first report. */
    @ParameterizedTest
    @EnumSource(names = {"STUCK", "STORELESS"})
    void aCallEndsAtTheFirstReportThatItsCallerAgreesTo(Health report) {
        String address = serve(
                ping -> {
                    if (report == Health.STORELESS) {
                        refuse(ping);
                    }
                    ping.sendJson(200, Pulse.of(List.of("t"), Set.of()));
                },
                neverAnswered -> {});
        List<Health> told = new CopyOnWriteArrayList<>();
        // A cold peer may leave a ping waiting.
        Served.await("it answers", () -> peers.health(address, "t") == report);

        Pending<byte[]> call = peers.call(address, "t", MESSAGE, told::add);

        assertThat(call.smooth()).succeedsWithin(Duration.ofSeconds(25)).isEqualTo(false);
        assertThat(told).containsExactly(report);
        assertThatThrownBy(call::finish).hasMessageContaining("its store fails for this table");
        assertThat(told).containsExactly(report, report);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMereReportOfTroubleEndsNoCall(boolean hasStore) {
        Map<String, Exchange> calls = new ConcurrentHashMap<>();
        AtomicInteger pings = new AtomicInteger();
        String address = serve(
                ping -> {
                    if (pings.incrementAndGet() == 6) {
                        calls.values().forEach(call -> call.send(200, MediaTypes.BYTES, MESSAGE));
                    }
                    if (!hasStore) {
                        refuse(ping);
                    }
                    ping.sendJson(200, Pulse.of(List.of("t"), calls.keySet()));
                },
                call -> call.body().readAll(100, body -> calls.put(call.header(PeerRoutes.CALL_HEADER), call)));

        Pending<byte[]> call = peers.call(address, "t", MESSAGE);

        assertThat(call.finish()).isEqualTo(MESSAGE);
        assertThat(call.smooth()).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(true);
    }

    @ParameterizedTest
    @CsvSource({"UPKEEP, 192.0.2.7, UPKEEP 192.0.2.7", "LOG, '', FOREGROUND 127.0.0.1"})
    void aCallArrivesWithTheClassAndAccountOfItsOrigin(IoClass ioClass, String account, String arrived) {
        String address = serve(Exchange::sendNoContent, call -> {
            String origin = PeerRoutes.adoptOrigin(call) + " " + call.steps().account();
            call.send(200, MediaTypes.BYTES, origin.getBytes(StandardCharsets.UTF_8));
        });

        Pending<byte[]> call = peers.call(address, "t", MESSAGE, health -> false, new CallOrigin(ioClass, account));

        assertThat(call.finish()).asString(StandardCharsets.UTF_8).isEqualTo(arrived);
    }

    @Test
    void aPeerThatHangsUpAmidACallIsMissedAtOnce() {
        String address = serve(Exchange::sendNoContent, Exchange::cutOff);

        assertThatThrownBy(peers.call(address, "t", MESSAGE)::finish).isInstanceOf(PeerUnreachableException.class);

        assertThat(peers.suspicion(address)).isEqualTo(1);
    }

    @Test
    void soIsOneThatRefusesAPing() {
        String address = serve(Exchange::sendNoContent, Exchange::sendNoContent);
        peer.close();

        assertThat(peers.health(address, "t")).isEqualTo(Health.SILENT);

        assertThat(peers.suspicion(address)).isEqualTo(1);
    }

    @Test
    void aFrozenPeerIsGivenUp() throws IOException {
        try (ServerSocket frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String address = "http://127.0.0.1:" + frozen.getLocalPort();
            assertThatThrownBy(() -> peers.call(address, "t", MESSAGE).finish())
                    .isInstanceOf(PeerUnreachableException.class);
            assertThat(peers.isAlive(address)).isFalse();
            assertThat(peers.slotsAfter(address, "t", new Feed.Question(1, 0, 0), Duration.ofMillis(10)))
                    .isEmpty();
        }
    }

    @Test
    void callsToAPeerThatHasMissedAPingDoNotEachWaitAgain() throws IOException {
        try (ServerSocket frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String address = "http://127.0.0.1:" + frozen.getLocalPort();
            List<Pending<byte[]>> calls = Stream.generate(() -> peers.call(address, "t", MESSAGE))
                    .limit(16)
                    .toList();
            assertThat(peers.isAlive(address)).isFalse();
            int atOnce = 0;

            for (Pending<byte[]> call : calls) {
                long startNanos = System.nanoTime();
                assertThatThrownBy(call::finish).isInstanceOf(PeerUnreachableException.class);
                atOnce += System.nanoTime() - startNanos < FailureDetector.INTERVAL.toNanos() ? 1 : 0;
            }

            assertThat(atOnce).isGreaterThan(calls.size() / 2);
        }
    }

    @Test
    void aProcessThatStoodStillAsksAgainBeforeItBlamesItsPeer() throws Exception {
        HttpClient http = new HttpClient();
        AtomicInteger pingsSent = new AtomicInteger();
        http.getRequestListeners().addQueuedListener(request -> pingsSent.incrementAndGet());
        http.start();
        try {
            Semaphore asked = new Semaphore(0);
            String address = serve(unanswered -> asked.release(), neverCalled -> {});
            Duration patience = Duration.ofSeconds(2);
            CompletableFuture<Void> awake = new CompletableFuture<>();
            // Timeouts run on this one thread.
            http.getScheduler().schedule(awake::join, Duration.ZERO);
            var unused = new Pings(http).ping(address, patience);
            assertThat(asked.tryAcquire(1, TimeUnit.MINUTES)).isTrue();

            awake.completeOnTimeout(
                            null, patience.plus(FailureDetector.INTERVAL).toMillis(), TimeUnit.MILLISECONDS)
                    .join();

            Served.await("it pings again", () -> pingsSent.get() == 2);
        } finally {
            http.stop();
        }
    }

    @Test
    void aPeerThatSaysItCannotSequenceIsGivenUpIfTheCallerAgrees() {
        String address = serve(HttpPeersTest::refuse, neverAnswered -> {});
        assertThatThrownBy(() -> peers.call(address, "t", MESSAGE, Health.STORELESS::equals)
                        .finish())
                .isInstanceOf(PeerUnreachableException.class);
    }

    @Test
    void anOverloadedPeerIsBusyAndNotUnreachable() {
        String address = serve(Exchange::sendNoContent, HttpPeersTest::refuse);
        assertThatThrownBy(() -> peers.call(address, "t", MESSAGE).finish())
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BUSY));
    }

    @Test
    void aReleaseThatTellsNoSlotsGivesNoAnswer() {
        String address = serve(Exchange::sendNoContent, HttpPeersTest::refuse);
        assertThat(peers.slotsAfter(address, "t", new Feed.Question(-1, 0, 0), Duration.ofMinutes(1)))
                .isEmpty();
        assertThat(peers.offersProofs(address)).isFalse();
    }

    @Test
    void aPeerThatLeavesPingsWaitingIsAliveWhileItAnswersCalls() {
        String address = serve(neverAnswered -> {}, call -> call.send(200, MediaTypes.BYTES, MESSAGE));
        CompletableFuture<Boolean> alive = CompletableFuture.supplyAsync(() -> peers.isAlive(address));
        while (!alive.isDone()) {
            assertThat(peers.call(address, "t", MESSAGE).finish()).isEqualTo(MESSAGE);
        }
        assertThat(alive.join()).isTrue();
    }

    @Test
    void aPeerThatCannotDecodeARequestSaysSo() {
        String address = serve(Exchange::sendNoContent, call -> {
            throw LedgerlineException.badRequest("What?");
        });
        assertThatThrownBy(() -> peers.call(address, "t", MESSAGE).finish())
                .isInstanceOfSatisfying(
                        LedgerlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BUSY))
                .hasMessageContaining("What?");
    }

    @Test
    void anyReplyToAPingEndsASuspicion() {
        String address = serve(HttpPeersTest::refuse, neverAnswered -> {});
        fallSilent(address);

        Served.await("it is heard", () -> !peers.isAlive(address) && peers.hasJustReplied(address));

        assertThat(peers.suspicion(address)).isZero();
    }

    @Test
    void aRollCallDoesNotWaitAgainForAPeerThatHasLongBeenSilent() {
        String address = serve(neverAnswered -> {}, neverAnswered -> {});
        fallSilent(address);

        Served.await("a roll call ends early", () -> {
            long startNanos = System.nanoTime();
            peers.slotsAfter(address, "silent", new Feed.Question(1, Long.MAX_VALUE, 2), RollCall.PATIENCE);
            return System.nanoTime() - startNanos < RollCall.PATIENCE.toNanos() * 3 / 4;
        });
    }

    @Test
    void aCoordinatorWithoutItsStoreSendsItsQueueToAPeerThatHasIt() {
        String address = serve(Exchange::sendNoContent, neverAnswered -> {});
        Lane lane = Admission.forHeap(128 << 20).commits();
        Queue<LedgerlineException> refusals = fillAndQueueOne(lane);
        QueuesInFailover queues = new QueuesInFailover(List.of(lane), peers, () -> false, () -> List.of(address));

        Served.await("the request is refused", () -> {
            queues.review();
            return !refusals.isEmpty();
        });

        assertThat(refusals.remove()).hasMessageContaining("cannot reach its store, but another can");
    }

    private static Queue<LedgerlineException> fillAndQueueOne(Lane lane) {
        record Client(String table, String client, String kind, long stalledNanos, Queue<LedgerlineException> refusals)
                implements Caller {
            @Override
            public void cutOff() {}

            @Override
            public void refuse(LedgerlineException reason) {
                refusals.add(reason);
            }
        }
        Client client = new Client("t", "", "", 0, new ConcurrentLinkedQueue<>());
        while (lane.waiting() == 0) {
            lane.enter(client, place -> {});
        }
        return client.refusals();
    }

    @Test
    void aWriteThatWaitsTakesAPlaceOnlyAfterThreeSeconds() {
        CompletableFuture<Duration> waited = new CompletableFuture<>();
        String address = serve(
                Exchange::sendNoContent,
                call -> call.runWithBody(call.admission().peers(), body -> {
                    long startNanos = System.nanoTime();
                    Pending<Duration> write = new Pending<>(
                            new CompletableFuture<>(), () -> Duration.ofNanos(System.nanoTime() - startNanos));
                    call.steps().await(write, body.length, call.admission().peers(), time -> {
                        waited.complete(time);
                        call.sendNoContent();
                    });
                }));

        var unused = peers.call(address, "t", MESSAGE);

        assertThat(waited).succeedsWithin(Duration.ofMinutes(1));
        assertThat(waited.join()).isGreaterThanOrEqualTo(Duration.ofSeconds(3));
    }

    private void fallSilent(String address) {
        peers.slotsAfter(address, "silent", new Feed.Question(1, 0, 0), Duration.ofMillis(1));
        Served.await("it is suspect", () -> peers.suspicion(address) >= 1);
    }

    private static void refuse(Exchange exchange) {
        throw LedgerlineException.busy("Not now.");
    }

    private String serve(Consumer<Exchange> ping, Consumer<Exchange> call) {
        List<Route> routes = List.of(
                Route.of("ping", "GET " + PeerRoutes.PING, Role.ANYONE, ping),
                Route.of(
                        "slots",
                        "GET " + PeerRoutes.TABLES + "silent" + PeerRoutes.SLOTS + "?term&after&proof",
                        Role.ANYONE,
                        neverAnswered -> {}),
                Route.of("call", "POST " + PeerRoutes.TABLES + "{table}", Role.ANYONE, call));
        peer.serve(new Site(routes, (exchange, role) -> {}, path -> Problem.PROBLEM_JSON, () -> Sequencing.NONE));
        return "http://127.0.0.1:" + peer.port();
    }
}
