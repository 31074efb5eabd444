package dev.ledgerline.server.peer;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Json;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.ServerTiming;
import dev.ledgerline.core.cluster.CallOrigin;
import dev.ledgerline.core.cluster.Health;
import dev.ledgerline.core.cluster.PeerRefusalException;
import dev.ledgerline.core.cluster.PeerUnreachableException;
import dev.ledgerline.core.cluster.Peers;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.cluster.members.Report;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.Daemons;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Trace;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.tenure.Witness;
import dev.ledgerline.server.http.HttpListener;
import dev.ledgerline.server.http.MediaTypes;
import dev.ledgerline.server.peer.FailureDetector.Answer;
import dev.ledgerline.server.security.Tokens;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.client.BytesRequestContent;
import org.eclipse.jetty.client.CompletableResponseListener;
import org.eclipse.jetty.client.ContentResponse;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.util.URIUtil;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Calls other coordinators. A call has no time limit, since a large commit may rightly take long. It is given up when
 * the peer stops answering pings, which that peer does on its network threads however busy it is, or when its answers do
 * not name the call. Trouble that the peer reports ends a call only if the caller says so. Thread-safe.
 */
public final class HttpPeers implements Peers, AutoCloseable {
    private static final int THREADS = 8;
    private static final int SEND_BUFFER_BYTES = 64 << 10;

    /** Below the listener's, so that a call is never sent on a connection that the peer is just closing. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration SILENCE = FailureDetector.SILENCE;
    private static final Duration INTERVAL = FailureDetector.INTERVAL;

    /** The verdict on a peer that reports trouble may come at any moment. */
    private static final Duration VERDICTS_APART = Duration.ofMillis(100);

    private static final Duration SLOW_CALL = Duration.ofMillis(500);

    /** A call that its peer does not name for this long was lost on the way, or its reply was. */
    private static final Duration LOST_AFTER = PeerRoutes.NAMED_AFTER.plusSeconds(3);

    private static final long SUSPECT_CHECKS_APART_NANOS = Duration.ofMillis(20).toNanos();

    private final Set<String> offeringProofs = ConcurrentHashMap.newKeySet();
    private final String self;
    private final @Nullable Tokens tokens;
    private final HttpClient http = new HttpClient();
    private final FailureDetector detector = new FailureDetector(System::nanoTime, new Pings(http));

    /** @param callers how many threads may call at once */
    public HttpPeers(String self, @Nullable Tokens tokens, @Nullable SSLContext tls, int callers) {
        this.self = self;
        this.tokens = tokens;
        QueuedThreadPool threads = new QueuedThreadPool(THREADS, 2) {
            /** Bulk threads borrow too, and would pass their priority on. */
            @Override
            public Thread newThread(Runnable job) {
                return Daemons.usual(getName(), job);
            }
        };
        threads.setName("peer");
        http.setExecutor(threads);
        http.setMaxConnectionsPerDestination(2 * callers);
        http.setIdleTimeout(IDLE_TIMEOUT.toMillis());
        http.setDestinationIdleTimeout(IDLE_TIMEOUT.toMillis());
        http.setFollowRedirects(false);
        // A long reply's buffers do not come back to the pool. Direct ones would be freed only by full collections.
        http.setUseInputDirectByteBuffers(false);
        http.setMaxRequestHeadersSize(HttpListener.MAX_HEADER_BYTES);
        if (tls != null) {
            SslContextFactory.Client encryption = new SslContextFactory.Client();
            encryption.setSslContext(tls);
            http.setSslContextFactory(encryption);
        }
    }

    @Override
    public String self() {
        return self;
    }

    @Override
    public Pending<byte[]> call(String address, String table, byte[] message) {
        return call(address, table, message, health -> false);
    }

    @Override
    public Pending<byte[]> call(String address, String table, byte[] message, Predicate<Health> givesUp) {
        return call(address, table, message, givesUp, new CallOrigin(IoClass.FOREGROUND, ""));
    }

    @Override
    public Pending<byte[]> call(
            String address, String table, byte[] message, Predicate<Health> givesUp, CallOrigin origin) {
        Predicate<Answer> isLost = answer -> answer.process() == Health.SILENT || givesUp.test(answer.healthFor(table));
        String id = Long.toHexString(ThreadLocalRandom.current().nextLong());
        Request request = newRequest(address, table, "")
                .method(HttpMethod.POST)
                .headers(headers -> headers.put(PeerRoutes.CALL_HEADER, id)
                        .put(PeerRoutes.CLASS_HEADER, origin.ioClass().name())
                        .put(PeerRoutes.ACCOUNT_HEADER, origin.account()))
                .idleTimeout(0, TimeUnit.SECONDS)
                .body(new BytesRequestContent(MediaTypes.BYTES, slices(message)));
        long startNanos = System.nanoTime();
        CompletableFuture<ContentResponse> reply =
                new CompletableResponseListener(request, PeerRoutes.MAX_MESSAGE_BYTES).send();
        watch(address, id, request, reply, LOST_AFTER, startNanos);
        CompletableFuture<Boolean> smooth =
                reply.handle((response, failure) -> failure == null && response.getStatus() == 200);
        watchPeer(address, table, isLost, smooth, SLOW_CALL, startNanos);
        return new Pending<>(smooth, () -> contentOf(address, await(address, isLost, request, reply, startNanos)));
    }

    /** Asks for a thread only once the peer seems lost. Calls to one that is merely slow would leave none for new writes. */
    private void watchPeer(
            String address,
            String table,
            Predicate<Answer> isLost,
            CompletableFuture<Boolean> smooth,
            Duration after,
            long startNanos) {
        Runnable look = () -> {
            if (detector.of(address).hasMissedPingSince(startNanos)) {
                smooth.complete(false);
                return;
            }
            var unused = detector.of(address).ping().thenAccept(answer -> {
                if (isLost.test(answer)) {
                    smooth.complete(false);
                } else if (!smooth.isDone()) {
                    Duration pause = answer.healthFor(table) == Health.SOUND ? INTERVAL : VERDICTS_APART;
                    watchPeer(address, table, isLost, smooth, pause, startNanos);
                }
            });
        };
        Scheduler.Task next = http.getScheduler().schedule(look, after);
        var unused = smooth.whenComplete((isSmooth, failure) -> next.cancel());
    }

    /** Needs no thread, so it also ends a call that waits for one. */
    private void watch(
            String address, String id, Request request, CompletableFuture<?> reply, Duration after, long namedNanos) {
        Runnable look = () -> {
            var unused = detector.of(address).ping().thenAccept(answer -> {
                long nowNanos = System.nanoTime();
                Pulse pulse = answer.pulse();
                boolean mayBeAtIt = pulse == null
                        ? answer.process() != Health.SILENT
                        : pulse.calls().contains(id);
                if (!mayBeAtIt && nowNanos - namedNanos > LOST_AFTER.toNanos()) {
                    abort(request, new IOException("the call or its reply was lost"));
                } else if (!reply.isDone()) {
                    watch(address, id, request, reply, SILENCE, mayBeAtIt ? nowNanos : namedNanos);
                }
            });
        };
        Scheduler.Task next = http.getScheduler().schedule(look, after);
        var unused = reply.whenComplete((response, failure) -> next.cancel());
    }

    @Override
    public void tell(String address, String table, byte[] message) {
        newRequest(address, table, "")
                .method(HttpMethod.POST)
                .timeout(2 * SILENCE.toMillis(), TimeUnit.MILLISECONDS)
                .body(new BytesRequestContent(MediaTypes.BYTES, message))
                .send(result -> {});
    }

    private static byte[] contentOf(String address, ContentResponse reply) {
        // The caller took the wait for one in a sequencer's queue.
        Trace.explain(Phase.TURN, Phase.FORWARD, Long.MAX_VALUE);
        Map<String, Long> there =
                ServerTiming.parse(reply.getHeaders().get(ServerTiming.HEADER)).micros();
        for (Phase phase : Phase.values()) {
            Trace.explain(Phase.FORWARD, phase, there.getOrDefault(phase.label(), 0L) * 1_000);
        }
        if (reply.getStatus() != 200) {
            throw refusal(address, reply);
        }
        return reply.getContent();
    }

    /** A call that is merely late is left to finish, which keeps its connection. */
    @Override
    public byte[] slotsAfter(String address, String table, Feed.Question question, Duration patience) {
        String query = "?term=" + question.term() + "&after=" + question.after() + "&proof=" + question.proof()
                + (question.takesWitnesses() ? "&witnesses=true" : "");
        String route = question.isForProof() ? PeerRoutes.PROOF : PeerRoutes.SLOTS;
        Request request =
                newRequest(address, table, route + query).tag(route).timeout(SILENCE.toMillis(), TimeUnit.MILLISECONDS);
        try {
            CompletableFuture<ContentResponse> coming =
                    new CompletableResponseListener(timed(address, request), PeerRoutes.MAX_MESSAGE_BYTES).send();
            ContentResponse reply = awaitUnless(
                    question.isRollCall() ? missesLastChance(address) : () -> suspicion(address) >= 1,
                    coming,
                    patience);
            if (reply.getHeaders().contains(PeerRoutes.OFFERS_HEADER, PeerRoutes.PROOFS)) {
                offeringProofs.add(address);
            } else {
                offeringProofs.remove(address);
            }
            return reply.getStatus() == 200 ? reply.getContent() : new byte[0];
        } catch (ExecutionException | TimeoutException e) {
            return new byte[0];
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return new byte[0];
        }
    }

    /** As of its last answer. One that has since been replaced by 0.4.0 refuses the question, which is no proof. */
    @Override
    public boolean offersProofs(String address) {
        return offeringProofs.contains(address);
    }

    @Override
    public boolean dropCaches(String address, String table, long asked, long asker, long beforeSlot) {
        Request request = newRequest(
                        address,
                        table,
                        PeerRoutes.CACHES + "?asked=" + asked + "&asker=" + asker + "&before=" + beforeSlot)
                .method(HttpMethod.DELETE)
                .tag(PeerRoutes.CACHES)
                .timeout(IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        try {
            return awaitUnless(() -> !isAlive(address), new CompletableResponseListener(request).send(), IDLE_TIMEOUT)
                            .getStatus()
                    == 204;
        } catch (ExecutionException | TimeoutException e) {
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    @Override
    public CompletableFuture<Optional<Report>> greet(String address, long asked, long asker) {
        Request request = authorized(address + MemberRoutes.GREETING + "?asked=" + asked + "&asker=" + asker)
                .tag(MemberRoutes.GREETING)
                .timeout(Members.PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        return new CompletableResponseListener(timed(address, heeded(address, request)))
                .send()
                .thenApply(reply -> reply.getStatus() == 200
                        ? Optional.of(
                                Envelope.MESSAGE.open("the reply of " + address, reply.getContent(), Report.class))
                        : Optional.empty());
    }

    /** A call that is merely late is left to finish, which keeps its connection. */
    @Override
    public CompletableFuture<Optional<Witness.Answer>> askWitness(String address, Witness.Question question) {
        if (suspicion(address) >= 1) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        Request request = authorized(address + MemberRoutes.WITNESS + "?asked=" + question.asked() + "&tenure="
                        + question.tenure() + "&term=" + question.term() + "&release=" + question.isRelease())
                .tag(MemberRoutes.WITNESS)
                .timeout(SILENCE.toMillis(), TimeUnit.MILLISECONDS);
        return new CompletableResponseListener(timed(address, heeded(address, request)))
                .send()
                .thenApply(reply -> reply.getStatus() == 200
                        ? Optional.of(Envelope.MESSAGE.open(
                                "the reply of " + address, reply.getContent(), Witness.Answer.class))
                        : Optional.empty());
    }

    /** A takeover has already waited for the peers that are silent, and its roll call must not begin that again. */
    private BooleanSupplier missesLastChance(String address) {
        long endNanos = System.nanoTime() + INTERVAL.toNanos();
        return () -> System.nanoTime() - endNanos >= 0 && detector.of(address).isLongSilent();
    }

    private static <T> T awaitUnless(BooleanSupplier isHopeless, CompletableFuture<T> reply, Duration patience)
            throws ExecutionException, InterruptedException, TimeoutException {
        long endNanos = System.nanoTime() + patience.toNanos();
        while (true) {
            try {
                return reply.get(
                        Math.min(SUSPECT_CHECKS_APART_NANOS, endNanos - System.nanoTime()), TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                if (System.nanoTime() - endNanos >= 0 || isHopeless.getAsBoolean()) {
                    throw e;
                }
            }
        }
    }

    /** Has the wait for this request's reply count as the peer's silence. */
    private Request timed(String address, Request request) {
        detector.of(address).asked();
        return request;
    }

    /** Has this request's outcome count as a sign of the peer's life or death. */
    private Request heeded(String address, Request request) {
        FailureDetector.Peer peer = detector.of(address);
        return request.onResponseBegin(response -> peer.heard())
                .onRequestFailure((failed, cause) -> peer.failed(cause))
                .onResponseFailure((failed, cause) -> peer.failed(cause));
    }

    @Override
    public double suspicion(String address) {
        return detector.of(address).suspicion();
    }

    @Override
    public boolean hasJustReplied(String address) {
        return detector.of(address).wasJustHeard();
    }

    boolean hasJustMissedAny() {
        return detector.hasJustMissedAny();
    }

    /** Runs {@code then}, which must not block, if the peer {@link #isAlive}. Does not wait. */
    void ifAlive(String address, Runnable then) {
        start();
        var unused = detector.of(address).ping().thenAccept(answer -> {
            if (answer.pulse() != null) {
                then.run();
            }
        });
    }

    private Request newRequest(String address, String table, String rest) {
        return heeded(address, authorized(address + PeerRoutes.TABLES + URIUtil.encodePath(table) + rest));
    }

    /** A request to a coordinator, with this one's token. */
    public Request authorized(String url) {
        start();
        Request request = http.newRequest(url);
        if (tokens != null) {
            String authorization = "Bearer " + String.join(" ", tokens.own());
            request.headers(headers -> headers.put(HttpHeader.AUTHORIZATION, authorization));
        }
        return request;
    }

    @Override
    public boolean isAlive(String address) {
        start();
        return detector.of(address).ping().join().process() == Health.SOUND;
    }

    @Override
    public Health health(String address, String table) {
        start();
        return detector.of(address).ping().join().healthFor(table);
    }

    @Override
    public Health promptHealth(String address, String table) {
        start();
        return detector.of(address).lastChance().join().healthFor(table);
    }

    private ContentResponse await(
            String address,
            Predicate<Answer> isLost,
            Request request,
            CompletableFuture<ContentResponse> reply,
            long startNanos) {
        try (Trace.Span unused = Trace.enter(Phase.FORWARD)) {
            while (true) {
                try {
                    // Hundreds of calls to a silent peer come here in turn, on a few threads.
                    long waitMillis = detector.of(address).isSilentSince(startNanos) ? 0 : INTERVAL.toMillis();
                    return reply.get(waitMillis, TimeUnit.MILLISECONDS);
                } catch (TimeoutException slow) {
                    // A new ping would take its whole time again, while the table has long had another sequencer.
                    if ((detector.of(address).hasMissedPingSince(startNanos)
                                    || !isAliveOrAnswers(address, isLost, reply))
                            && !reply.isDone()) {
                        throw abandon(
                                address,
                                request,
                                new IOException("it does not answer pings, or its store fails for this table"));
                    }
                }
            }
        } catch (ExecutionException e) {
            throw unreachable(address, Objects.requireNonNullElse(e.getCause(), e));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw abandon(address, request, e);
        }
    }

    private boolean isAliveOrAnswers(
            String address, Predicate<Answer> isLost, CompletableFuture<ContentResponse> reply) {
        return detector.of(address)
                .ping()
                .thenApply(answer -> !isLost.test(answer))
                .applyToEither(reply.handle((content, failure) -> true), alive -> alive)
                .join();
    }

    private static PeerUnreachableException abandon(String address, Request request, Exception cause) {
        abort(request, cause);
        return unreachable(address, cause);
    }

    private static void abort(Request request, Exception cause) {
        var unused = request.abort(cause);
    }

    private static PeerUnreachableException unreachable(String address, Throwable cause) {
        boolean readable = cause.getMessage() != null && !(cause instanceof EOFException);
        return new PeerUnreachableException(
                address + ": " + (readable ? cause.getMessage() : "the connection was closed"), cause);
    }

    /** The core's own errors travel inside a 200, so this call did not get as far as the peer's core. */
    private static RuntimeException refusal(String address, ContentResponse reply) {
        String detail;
        try {
            detail = Json.mapper().readTree(reply.getContent()).path("detail").asText();
        } catch (IOException e) {
            detail = "";
        }
        String story = "The coordinator at " + address + " answered " + reply.getStatus() + ". " + detail;
        if (detail.isEmpty() || reply.getStatus() == 404) {
            return new PeerUnreachableException(story);
        }
        return switch (reply.getStatus()) {
            case 401, 403 ->
                new PeerRefusalException(story + " All coordinators must share one of their first admin tokens.");
            case 413 -> LedgerlineException.tooLarge(story);
            case 400 -> new PeerRefusalException(story);
            case 503 -> LedgerlineException.busy(story);
            default -> new LedgerlineException(ErrorCode.OUTCOME_UNKNOWN, story);
        };
    }

    /** The JDK copies a whole heap buffer into direct memory to write it. */
    private static byte[][] slices(byte[] message) {
        byte[][] slices = new byte[Math.max(1, (message.length + SEND_BUFFER_BYTES - 1) / SEND_BUFFER_BYTES)][];
        for (int i = 0; i < slices.length; i++) {
            int from = i * SEND_BUFFER_BYTES;
            slices[i] = Arrays.copyOfRange(message, from, Math.min(message.length, from + SEND_BUFFER_BYTES));
        }
        return slices;
    }

    /** On first use: a lone coordinator never needs a client, and starts sooner without one. */
    private void start() {
        if (!http.isStarted()) {
            LifeCycle.start(http);
        }
    }

    @Override
    public void close() {
        LifeCycle.stop(http);
    }
}
