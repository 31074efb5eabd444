package dev.ledgerline.server.peer;

import dev.ledgerline.api.Json;
import dev.ledgerline.core.cluster.Health;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.client.CompletableResponseListener;
import org.eclipse.jetty.client.ContentResponse;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.Request;

/** Sends the pings of a {@link FailureDetector}, and reads their replies. Thread-safe. */
final class Pings implements FailureDetector.Pinger {
    /** A timeout that comes this much too late shows that this process stood still, and may have missed the answer. */
    private static final Duration OVERSLEPT = Duration.ofMillis(100);

    private static final int MAX_PULSE_BYTES = 1 << 20;

    private final HttpClient http;

    Pings(HttpClient http) {
        this.http = http;
    }

    @Override
    public CompletableFuture<FailureDetector.Answer> ping(String address, Duration patience) {
        long sentNanos = System.nanoTime();
        return request(address, patience)
                .exceptionallyCompose(failure -> failure instanceof TimeoutException
                                && System.nanoTime() - sentNanos
                                        > patience.plus(OVERSLEPT).toNanos()
                        ? request(address, FailureDetector.INTERVAL)
                        : CompletableFuture.failedFuture(failure))
                .thenApply(Pings::answerIn);
    }

    private static FailureDetector.Answer answerIn(ContentResponse reply) {
        try {
            return switch (reply.getStatus()) {
                case 204 -> new FailureDetector.Answer(Health.SOUND, Pulse.PLAIN);
                case 200 ->
                    new FailureDetector.Answer(Health.SOUND, Json.mapper().readValue(reply.getContent(), Pulse.class));
                case 503 -> new FailureDetector.Answer(Health.STORELESS, null);
                default -> FailureDetector.Answer.NONE;
            };
        } catch (IOException noCoordinator) {
            return FailureDetector.Answer.NONE;
        }
    }

    private CompletableFuture<ContentResponse> request(String address, Duration timeout) {
        Request request = http.newRequest(address + PeerRoutes.PING)
                // A pool of its own, so that it neither queues behind calls nor waits for a new connection.
                .tag(PeerRoutes.PING)
                .timeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
        return new CompletableResponseListener(request, MAX_PULSE_BYTES).send();
    }
}
