package dev.ledgerline.server.peer;

import dev.ledgerline.api.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.client.CompletableResponseListener;
import org.eclipse.jetty.client.ContentResponse;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.Request;
import org.jspecify.annotations.Nullable;

/** Asks peers whether they are alive, with one ping for all the threads that want to know. Thread-safe. */
final class Pings {
    static final Duration INTERVAL = Duration.ofMillis(250);

    private static final int MAX_PULSE_BYTES = 1 << 20;

    private final HttpClient http;
    private final Duration patience;
    private final Map<String, Ping> recent = new HashMap<>();
    private final Map<String, Long> repliedNanos = new ConcurrentHashMap<>();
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

    Pings(HttpClient http, Duration patience) {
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

    private static boolean isAfter(@Nullable Long nanos, long other) {
        return nanos != null && nanos - other > 0;
    }

    private Answer judge(String address, @Nullable ContentResponse reply, @Nullable Throwable failure) {
        long nowNanos = System.nanoTime();
        Pulse pulse = reply == null ? null : pulseOf(reply);
        boolean alive = failure instanceof TimeoutException
                ? isAfter(repliedNanos.get(address), nowNanos - patience.toNanos() / 2)
                : pulse != null;
        if (!alive) {
            failedNanos.put(address, nowNanos);
        }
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
        Request request = http.newRequest(address + PeerRoutes.PING)
                // A pool of its own, so that it neither queues behind calls nor waits for a new connection.
                .tag(PeerRoutes.PING)
                .timeout(patience.toMillis(), TimeUnit.MILLISECONDS);
        CompletableFuture<Answer> answered = new CompletableResponseListener(request, MAX_PULSE_BYTES)
                .send()
                .handle((reply, failure) -> judge(address, reply, failure));
        return new Ping(System.nanoTime(), answered);
    }
}
