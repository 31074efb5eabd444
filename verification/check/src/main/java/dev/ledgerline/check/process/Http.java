package dev.ledgerline.check.process;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Requests that steer and measure a run, and are no part of its record. */
public final class Http {
    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private static final Duration PROMPTLY = Duration.ofSeconds(2);

    private Http() {}

    /** The body of a prompt and successful reply. The token may be empty. */
    public static Optional<String> get(String url, String token) throws InterruptedException {
        return get(url, token, PROMPTLY);
    }

    public static Optional<String> get(String url, String token, Duration patience) throws InterruptedException {
        return send(HttpRequest.newBuilder(URI.create(url)), token, patience);
    }

    public static Optional<String> post(String url, String token) throws InterruptedException {
        return send(HttpRequest.newBuilder(URI.create(url)).POST(BodyPublishers.noBody()), token, PROMPTLY);
    }

    private static Optional<String> send(HttpRequest.Builder request, String token, Duration patience)
            throws InterruptedException {
        request.header("Ledgerline-Features", "deletion-vectors");
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        Future<HttpResponse<String>> pending = CLIENT.sendAsync(request.build(), BodyHandlers.ofString());
        try {
            HttpResponse<String> response = pending.get(patience.toMillis(), TimeUnit.MILLISECONDS);
            return response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty();
        } catch (ExecutionException | TimeoutException e) {
            pending.cancel(true);
            return Optional.empty();
        }
    }
}
