package dev.ledgerline.core.plan;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.plan.encode.PlanFormat;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowMask;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.roaringbitmap.RoaringBitmap;

/** The store answers nothing until a test lets it, and no wait for a permit ever times out. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ColdPlansTest {
    private static final int CORES = 4;

    private final PlannerFixture fixture = new PlannerFixture(
            PlannerFixture.table(List.of(), "id long"),
            TestResources.create(PlannerFixture.HEAP_BYTES, 1 << 30, new Patient(), Cores.pool(CORES)));
    private final FaultyStore distant = new FaultyStore();
    private final Set<String> asked = ConcurrentHashMap.newKeySet();
    private final Semaphore waits = new Semaphore(0);
    private final CountDownLatch answers = new CountDownLatch(1);
    private final ExecutorService requests = Executors.newCachedThreadPool();
    private final AtomicInteger bitmaps = new AtomicInteger();
    private Store store;

    @BeforeEach
    void stallTheStore() {
        fixture.add(Stream.of("{\"add\":{\"path\":\"a\",\"size\":1}}"));
        distant.moveFarAway();
        distant.onEveryStep(step -> {
            waits.release(asked.add(step.name()) ? 1 : 0);
            awaitAnswers();
        });
        store = Stores.layered(distant, fixture.resources);
    }

    @AfterEach
    void close() {
        answers.countDown();
        requests.shutdown();
        fixture.close();
    }

    @Test
    void plansThatWaitForTheStoreHoldNeitherPermitsNorCores() throws Exception {
        List<Future<Long>> cold = new ArrayList<>();
        for (int plan = 0; plan < 2 * CORES; plan++) {
            cold.add(requests.submit(() -> plan(coldRuns(3))));
        }
        waits.acquire(2 * CORES * 3);

        assertThat(plan(fixture.files)).isOne();
        CyclicBarrier allCores = new CyclicBarrier(CORES);
        IntStream.range(0, CORES)
                .mapToObj(core -> fixture.resources.cores().submit(Cores.Priority.URGENT, allCores::await))
                .toList()
                .forEach(Cores::await);

        answers.countDown();
        for (Future<Long> plan : cold) {
            assertThat(plan.get()).isEqualTo(3);
        }
    }

    @Test
    void aSmallPlanWaitsForMoreRunsAtOnceThanThereAreCores() throws Exception {
        Future<Long> cold = requests.submit(() -> plan(coldRuns(4 * CORES)));

        assertThat(waits.tryAcquire(4 * CORES, 30, SECONDS)).isTrue();
        answers.countDown();
        assertThat(cold.get()).isEqualTo(4 * CORES);
    }

    @Test
    void aFullScanThatWaitsForTheStoreLetsTheNextTakeItsTurn() throws Exception {
        FullScans scans = fixture.planner.context.fullScans;
        Future<?> cold = requests.submit(() -> scans.inTurn(() -> store.read("block")));
        waits.acquire();

        List<String> ran = new ArrayList<>();
        scans.inTurn(() -> ran.add("warm"));
        assertThat(ran).containsExactly("warm");
        assertThat(cold).isNotDone();
        answers.countDown();
        cold.get();
    }

    private long plan(List<MaskedRun> files) {
        PlanFormat format = PlanFormat.jsonLines(fixture.table, 1, false);
        try (Scan scan = fixture.planner.scan(files, fixture.where("id > 0"), KeyRange.ALL, format)) {
            while (scan.next() != null) {
                // Only the count matters.
            }
            return scan.files();
        }
    }

    /** Runs whose dead rows must be asked of the store. */
    private List<MaskedRun> coldRuns(int count) {
        RowMask stored = new RowMask() {
            @Override
            public int count() {
                return 0;
            }

            @Override
            public void removeFrom(RoaringBitmap rows) {
                store.read("bitmap-" + bitmaps.incrementAndGet());
            }

            @Override
            public RoaringBitmap within(int fromRow, int toRow) {
                return new RoaringBitmap();
            }
        };
        return Stream.generate(() -> new MaskedRun(fixture.files.get(0).run(), stored))
                .limit(count)
                .toList();
    }

    private void awaitAnswers() {
        try {
            answers.await();
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private static final class Patient implements Platform {
        @Override
        public long nowMillis() {
            return Platform.system().nowMillis();
        }

        @Override
        public long nanoTime() {
            return Platform.system().nanoTime();
        }

        @Override
        public long randomLong() {
            return Platform.system().randomLong();
        }

        @Override
        public void sleep(Duration duration) {
            Platform.system().sleep(duration);
        }

        @Override
        public Lock newLock() {
            return Platform.system().newLock();
        }

        @Override
        public boolean acquire(Semaphore signal, Duration timeout) {
            return Platform.system().acquire(signal, Duration.ofHours(1));
        }
    }
}
