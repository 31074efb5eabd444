package dev.ledgerline.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.store.StoreException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hc.client5.http.impl.ConnectionShutdownException;
import org.junit.jupiter.api.Test;

class AttemptsTest {
    @Test
    void aDeadlineThatPassesWhileWaitingForAConnectionIsATimeoutLikeAnyOther() {
        assertIsTimeout(new CancellationException());
    }

    @Test
    void soIsOneThatPassesWhileConnecting() {
        assertIsTimeout(new ConnectionShutdownException());
    }

    private static void assertIsTimeout(RuntimeException failure) {
        AtomicInteger attempts = new AtomicInteger();

        assertThatThrownBy(() -> new Attempts("read", "s3://bucket/key", 0).run(settings -> {
                    attempts.incrementAndGet();
                    throw failure;
                }))
                .isInstanceOf(StoreException.class);
        assertThat(attempts).hasValue(3);
    }
}
