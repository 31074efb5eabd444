package dev.ledgerline.server;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TickerTest {
    @Test
    void aChoreRunsAgainAfterAnError() {
        AtomicInteger runs = new AtomicInteger();
        try (Ticker ticker = new Ticker()) {
            ticker.every(Duration.ofMillis(1), () -> {
                if (runs.incrementAndGet() == 1) {
                    throw new InternalError("no thread could be started");
                }
            });

            Served.await("it has run again", () -> runs.get() > 1);
        }
    }
}
