package dev.ledgerline.client.transport;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One coordinator, for requests that no other could answer. Two lines to it are equal. Thread-safe. */
public final class DirectLine {
    private final Endpoint endpoint;

    DirectLine(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    /** Makes one try. A coordinator that is out of reach, or silent for longer than {@code patience}, counts as busy. */
    public <T> T send(Request request, Duration patience, Transport.Reader<T> reader) {
        while (true) {
            Attempt attempt = new Attempt(endpoint, request, null);
            CompletableFuture.delayedExecutor(patience.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> attempt.abort("it did not answer"));
            try (Response reply = attempt.run()) {
                if (reply.status() < 300) {
                    return reader.read(reply);
                }
                Refusal refusal = Refusal.of(reply, false);
                throw refusal != null ? refusal : LedgerlineException.busy(this + " answered with " + reply.status());
            } catch (IOException e) {
                if (!attempt.mayHaveMetAnOldConnection()) {
                    if (endpoint.isLearned()) {
                        endpoint.regardAs(Standing.DOWN);
                    }
                    throw new LedgerlineException(ErrorCode.BUSY, this + " is out of reach: " + e.getMessage(), e);
                }
            }
        }
    }

    /** False for a learned address that has failed, which anything may have taken since. */
    public boolean isUsable() {
        return !endpoint.isLost();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof DirectLine line && line.endpoint.equals(endpoint);
    }

    @Override
    public int hashCode() {
        return endpoint.hashCode();
    }

    @Override
    public String toString() {
        return endpoint.url();
    }
}
