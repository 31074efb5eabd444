package dev.ledgerline.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TableLooksTest {
    private static final int HUNG_TABLES = 10;

    @Test
    @Timeout(60)
    void tablesThatHangHoldOneThreadEachAndNoOtherTableUp() throws InterruptedException {
        Semaphore store = new Semaphore(0);
        Semaphore healthyLooks = new Semaphore(0);
        AtomicInteger hungLooks = new AtomicInteger();
        Map<String, Runnable> wanted = new LinkedHashMap<>();
        for (int i = 0; i < HUNG_TABLES; i++) {
            wanted.put("hung" + i, () -> {
                hungLooks.incrementAndGet();
                store.acquireUninterruptibly();
            });
        }
        wanted.put("healthy", healthyLooks::release);

        try (TableLooks looks = new TableLooks(16)) {
            do {
                looks.start(wanted);
            } while (!healthyLooks.tryAcquire(5, 10, TimeUnit.MILLISECONDS) || hungLooks.get() < HUNG_TABLES);

            assertThat(hungLooks).hasValue(HUNG_TABLES);
        } finally {
            store.release(1000);
        }
    }
}
