package dev.ledgerline.server.peer;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.Result;
import org.jspecify.annotations.Nullable;

/** Asks peers whether they are alive, with one ping for all the threads that want to know. Thread-safe. */
final class Pings {
    static final Duration INTERVAL = Duration.ofMillis(250);

    private final HttpClient http;
    private final Duration patience;
    private final Map<String, Ping> recent = new HashMap<>();
    private final Map<String, Long> repliedNanos = new ConcurrentHashMap<>();
    private final Map<String, Long> failedNanos = new ConcurrentHashMap<>();

    private record Ping(long sentNanos, CompletableFuture<Boolean> answered) {
        boolean isStale() {
            return answered.isDone() && (!answered.join() || System.nanoTime() - sentNanos > INTERVAL.toNanos());
        }
    }

    Pings(HttpClient http, Duration patience) {
        this.patience = patience;
        this.http = http;
    }

    /** Completes within the patience, and never exceptionally. */
    synchronized CompletableFuture<Boolean> answer(String address) {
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

    private boolean showsLife(String address, Result result) {
        long nowNanos = System.nanoTime();
        boolean alive = result.getFailure() instanceof TimeoutException
                ? isAfter(repliedNanos.get(address), nowNanos - patience.toNanos() / 2)
                : result.isSucceeded() && result.getResponse().getStatus() == 204;
        if (!alive) {
            failedNanos.put(address, nowNanos);
        }
        return alive;
    }

    private Ping send(String address) {
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        http.newRequest(address + PeerRoutes.PING)
                // A pool of its own, so that it neither queues behind calls nor waits for a new connection.
                .tag(PeerRoutes.PING)
                .timeout(patience.toMillis(), TimeUnit.MILLISECONDS)
                .send(result -> answered.complete(showsLife(address, result)));
        return new Ping(System.nanoTime(), answered);
    }
}
