package dev.ledgerline.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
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

        try (TableLooks looks = new TableLooks(16, System::nanoTime)) {
            do {
                looks.start(wanted);
            } while (!healthyLooks.tryAcquire(5, 10, TimeUnit.MILLISECONDS) || hungLooks.get() < HUNG_TABLES);

            assertThat(hungLooks).hasValue(HUNG_TABLES);
        } finally {
            store.release(1000);
        }
    }

    @Test
    @Timeout(60)
    void aQuickTableDoesNotQueueBehindManySlowOnes() throws InterruptedException {
        AtomicLong nanos = new AtomicLong();
        BlockingQueue<String> looked = new LinkedBlockingQueue<>();
        Semaphore busy = new Semaphore(0);
        Semaphore free = new Semaphore(0);
        Map<String, Runnable> wanted = new LinkedHashMap<>();
        for (int i = 0; i < 30; i++) {
            wanted.put("slow" + i, () -> {
                nanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(200));
                looked.add("slow");
            });
        }
        wanted.put("quick", () -> looked.add("quick"));

        try (TableLooks looks = new TableLooks(1, nanos::get)) {
            List<String> order = new ArrayList<>();
            for (int round = 0; round < 3; round++) {
                // The only thread is kept busy until all looks are queued.
                Map<String, Runnable> all = new LinkedHashMap<>();
                all.put("first", () -> {
                    busy.release();
                    free.acquireUninterruptibly();
                });
                all.putAll(wanted);
                looks.start(all);
                busy.acquire();
                free.release();
                order.clear();
                while (order.size() < wanted.size()) {
                    order.add(looked.take());
                }
                while (!looks.isIdle()) {
                    Thread.sleep(1);
                }
            }

            assertThat(order).startsWith("quick");
        }
    }
}
