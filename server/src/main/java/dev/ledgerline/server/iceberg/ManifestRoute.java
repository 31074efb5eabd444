package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.server.admission.Lane;
import dev.ledgerline.server.http.Exchange;
import dev.ledgerline.server.http.MediaTypes;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Answers a load with real manifests. The request waits for them without a place or a thread. */
record ManifestRoute(ManifestWarehouse warehouse, Lane lane) {
    /** Some clients give up after 30 s, and would not learn why. */
    private static final Duration PATIENCE = Duration.ofSeconds(25);

    void load(Exchange exchange, TableName name) {
        var unused = warehouse
                .load(name.table(), name.at(), Client.of(exchange))
                .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((reply, failure) -> exchange.attempt(() -> {
                    if (failure != null) {
                        throw explained(failure);
                    }
                    exchange.runIn(lane, () -> exchange.send(200, MediaTypes.JSON, reply));
                }));
    }

    private static RuntimeException explained(Throwable failure) {
        if (failure instanceof TimeoutException) {
            return LedgerlineException.busy("The table's manifests are still being written, which goes on. Try again."
                    + " If that takes longer than the table's iceberg.lag, raise that.");
        } else if (failure instanceof CompletionException && failure.getCause() != null) {
            return explained(failure.getCause());
        }
        return failure instanceof RuntimeException known ? known : new IllegalStateException(failure);
    }
}
