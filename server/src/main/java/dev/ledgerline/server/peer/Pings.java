package dev.ledgerline.server.peer;

import dev.ledgerline.api.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.eclipse.jetty.client.CompletableResponseListener;
import org.eclipse.jetty.client.ContentResponse;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.Request;
import org.jspecify.annotations.Nullable;

/** Asks peers whether they are alive, with one ping for all the threads that want to know. Thread-safe. */
final class Pings {
    static final Duration INTERVAL = Duration.ofMillis(250);

    /** A timeout that comes this much too late shows that this process stood still, and may have missed the answer. */
    private static final Duration OVERSLEPT = Duration.ofMillis(100);

    private static final int MAX_PULSE_BYTES = 1 << 20;

    private final HttpClient http;
    private final Duration patience;
    private final Consumer<String> heard;
    private final Map<String, Ping> recent = new HashMap<>();
    private final Map<String, Long> repliedNanos = new ConcurrentHashMap<>();
    private final Map<String, Long> answeredNanos = new ConcurrentHashMap<>();
    private final Map<String, Long> failedNanos = new ConcurrentHashMap<>();

    /** @param pulse null if the peer is not alive, or if only its replies to other calls show that it is */
    record Answer(boolean isAlive, @Nullable Pulse pulse) {
        boolean canSequence(String table) {
            return isAlive && (pulse == null || pulse.canSequence(table));
        }
    }

    private record Ping(long sentNanos, CompletableFuture<Answer> answered) {
        boolean isStale() {
            return answered.isDone()
                    && (!answered.join().isAlive() || System.nanoTime() - sentNanos > INTERVAL.toNanos());
        }
    }

    /** @param heard is told the address of each peer that replies, whatever it says */
    Pings(HttpClient http, Duration patience, Consumer<String> heard) {
        this.heard = heard;
        this.patience = patience;
        this.http = http;
    }

    /** Completes within the patience, and never exceptionally. */
    synchronized CompletableFuture<Answer> answer(String address) {
        recent.values().removeIf(Ping::isStale);
        return recent.computeIfAbsent(address, this::send).answered;
    }

    /** Notes a reply to something else. A peer that keeps giving those is only slow if it leaves a ping waiting. */
    void replied(String address) {
        repliedNanos.put(address, System.nanoTime());
    }

    boolean hasFailedSince(String address, long nanos) {
        return isAfter(failedNanos.get(address), nanos);
    }

    /** Whether a ping has failed since {@code nanos}, and nothing at all has been heard after that. */
    boolean isSilentSince(String address, long nanos) {
        Long failed = failedNanos.get(address);
        return failed != null
                && isAfter(failed, nanos)
                && !isAfter(answeredNanos.get(address), failed)
                && !isAfter(repliedNanos.get(address), failed);
    }

    private static boolean isAfter(@Nullable Long nanos, long other) {
        return nanos != null && nanos - other > 0;
    }

    private Answer judge(String address, @Nullable ContentResponse reply, @Nullable Throwable failure) {
        long nowNanos = System.nanoTime();
        Pulse pulse = reply == null ? null : pulseOf(reply);
        boolean alive = failure instanceof TimeoutException
                ? isAfter(repliedNanos.get(address), nowNanos - patience.toNanos() / 2)
                : pulse != null;
        (alive ? answeredNanos : failedNanos).put(address, nowNanos);
        return new Answer(alive, pulse);
    }

    private static @Nullable Pulse pulseOf(ContentResponse reply) {
        try {
            return switch (reply.getStatus()) {
                case 204 -> Pulse.PLAIN;
                case 200 -> Json.mapper().readValue(reply.getContent(), Pulse.class);
                default -> null;
            };
        } catch (IOException noCoordinator) {
            return null;
        }
    }

    private Ping send(String address) {
        long sentNanos = System.nanoTime();
        CompletableFuture<Answer> answered = request(address, patience)
                .exceptionallyCompose(failure -> failure instanceof TimeoutException
                                && System.nanoTime() - sentNanos
                                        > patience.plus(OVERSLEPT).toNanos()
                        ? request(address, INTERVAL)
                        : CompletableFuture.failedFuture(failure))
                .handle((reply, failure) ->
                        judge(address, reply, failure instanceof CompletionException ? failure.getCause() : failure));
        return new Ping(sentNanos, answered);
    }

    private CompletableFuture<ContentResponse> request(String address, Duration timeout) {
        Request request = http.newRequest(address + PeerRoutes.PING)
                // A pool of its own, so that it neither queues behind calls nor waits for a new connection.
                .tag(PeerRoutes.PING)
                .onResponseBegin(response -> heard.accept(address))
                .timeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
        return new CompletableResponseListener(request, MAX_PULSE_BYTES).send();
    }
}
