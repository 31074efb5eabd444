package dev.ledgerline.server.peer;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.client.HttpClient;

/** Asks peers whether they are alive, with one ping for all the threads that want to know. Thread-safe. */
final class Pings {
    static final Duration INTERVAL = Duration.ofMillis(250);

    private final HttpClient http;
    private final Duration patience;
    private final Map<String, Ping> recent = new HashMap<>();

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

    private Ping send(String address) {
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        http.newRequest(address + PeerRoutes.PING)
                .timeout(patience.toMillis(), TimeUnit.MILLISECONDS)
                .send(result -> answered.complete(
                        result.isSucceeded() && result.getResponse().getStatus() == 204));
        return new Ping(System.nanoTime(), answered);
    }
}
