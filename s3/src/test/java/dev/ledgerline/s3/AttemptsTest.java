package dev.ledgerline.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.store.StoreException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class AttemptsTest {
    @Test
    void aDeadlineThatPassesWhileWaitingForAConnectionIsATimeoutLikeAnyOther() {
        AtomicInteger attempts = new AtomicInteger();

        assertThatThrownBy(() -> new Attempts("read", "s3://bucket/key", 0).run(settings -> {
                    attempts.incrementAndGet();
                    throw new CancellationException();
                }))
                .isInstanceOf(StoreException.class);
        assertThat(attempts).hasValue(3);
    }
}
