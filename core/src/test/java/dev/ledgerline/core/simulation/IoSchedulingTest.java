package dev.ledgerline.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.io.IoScheduler.Kind;
import dev.ledgerline.core.io.NoAnswerException;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The I/O scheduler against models of stores, in simulated time. */
class IoSchedulingTest {
    private final Random random = new Random(1);
    private final Scheduler scheduler = new Scheduler(new Trace());
    private final Scheduler.Group tasks = new Scheduler.Group("process");
    private final Platform platform = new SimulatedTime();
    private final IoScheduler io = new IoScheduler(platform);
    private final List<Double> waitsMillis = new ArrayList<>();
    private double linkFreeMillis;
    private long backgroundBytes;
    private List<Integer> attemptsMillis = List.of(5000);

    @Test
    void hedgesCutTheTailOfReadsWithinTheBudget() {
        run(() -> callLog(Kind.READ, 400, 10, () -> distant(25, 100)));

        assertThat(percentile(99)).isLessThan(100);
        assertThat(io.hedges()).isLessThan(io.calls() * 7 / 100);
    }

    @Test
    void theFewReadsThatRequestsWaitForAreSentTwiceAtOnce() {
        run(() -> call(IoClass.FOREGROUND, Kind.READ, 1, 1200, () -> distant(25, 100)));

        assertThat(percentile(99)).isLessThan(70);
    }

    @Test
    void manySuchReadsKeepToTheBudgetAndTheirLateOnesAreStillHedged() {
        run(() -> call(IoClass.FOREGROUND, Kind.READ, 400, 10, () -> distant(25, 100)));

        assertThat(percentile(99)).isLessThan(100);
        assertThat(io.hedges()).isLessThan(io.calls() * 8 / 100);
    }

    @Test
    void lateRequestsNeverKeepTheLogWaitingForASecond() {
        run(() -> callLog(Kind.WRITE, 50, 40, () -> distant(50, 140) + (random.nextInt(50) == 0 ? 1200 : 0)));

        assertThat(percentile(100)).isLessThan(1000);
        assertThat(percentile(99)).isLessThan(150);
        assertThat(io.hedges()).isLessThan(io.calls() / 3);
    }

    @Test
    void slotsAreSentTwiceAtOnceWhereTimesVary() {
        run(() -> callLog(Kind.SLOT, 50, 20, () -> distant(50, 140)));

        assertThat(percentile(50)).isLessThan(44);
    }

    @Test
    void theSlotsOfAQuietLogAreSentAgainOnlyIfTheyAreSlow() {
        run(() -> callLog(Kind.SLOT, 5, 200, () -> distant(50, 140)));

        assertThat(io.hedges()).isLessThan(io.calls() * 2 / 5);
        assertThat(percentile(99)).isLessThan(140);
    }

    @Test
    void slotsAreSentOnceWhereTimesDoNotVary() {
        run(() -> callLog(Kind.SLOT, 50, 20, () -> 50 + random.nextInt(5)));

        assertThat(io.hedges()).isLessThan(io.calls() / 20);
    }

    @Test
    void aStoreThatOnlyFailsEarnsNoHedges() {
        run(() -> callLog(Kind.READ, 100, 5, () -> {
            pass(500);
            throw new StoreException("Overloaded.");
        }));

        assertThat(io.hedges()).isLessThanOrEqualTo(40);
    }

    @Test
    void theLogFindsAConnectionAndTheForegroundGoesNext() {
        List<IoClass> begun = new ArrayList<>();
        run(() -> {
            for (IoClass ioClass : List.of(IoClass.UPKEEP, IoClass.FOREGROUND, IoClass.LOG)) {
                for (int i = 0; i < (ioClass == IoClass.LOG ? 1 : 200); i++) {
                    platform.start(() -> ioClass.run(() -> io.once("t", 0, () -> begun.add(ioClass) && pass(1000))));
                }
                pass(1);
            }
            pass(20_000);
        });

        assertThat(begun).hasSize(401);
        assertThat(begun.indexOf(IoClass.LOG)).isEqualTo(80);
        assertThat(begun.subList(81, 241)).containsOnly(IoClass.FOREGROUND);
    }

    @Test
    void aBusyLogLeavesConnectionsToItsTablesBackgroundWork() {
        List<IoClass> begun = new ArrayList<>();
        run(() -> {
            for (IoClass ioClass : List.of(IoClass.LOG, IoClass.UPKEEP)) {
                for (int i = 0; i < 50; i++) {
                    platform.start(() -> ioClass.run(() -> io.once("t", 0, () -> begun.add(ioClass) && pass(100))));
                }
                pass(1);
            }
        });

        assertThat(begun).filteredOn(IoClass.UPKEEP::equals).hasSize(22);
    }

    @Test
    void theLogsOfManyBusyTablesOnASlowStoreDoNotStarveTheForeground() {
        run(() -> {
            for (int i = 0; i < 40 * 6; i++) {
                String table = "busy" + i % 40;
                platform.start(() -> IoClass.LOG.run(() -> {
                    while (nowMillis() < 20_000) {
                        io.once(table, 0, () -> pass(random.nextDouble(50, 500)));
                    }
                }));
            }
            pass(1000);
            for (int i = 0; i < 40; i++) {
                double start = nowMillis();
                io.once("busy" + i, 0, () -> waitsMillis.add(nowMillis() - start) && pass(100));
            }
            pass(21_000);
        });

        assertThat(waitsMillis).hasSize(40);
        assertThat(percentile(100)).isLessThan(1000);
    }

    @ParameterizedTest
    @CsvSource({"1, 200, 0", "12, 16, 0", "100, 2, 20"})
    void tablesWhoseStoreHangsLeaveConnectionsToTheOthers(int hungTables, int callsEach, int pauseMillis) {
        run(() -> {
            for (int i = 0; i < hungTables * callsEach; i++) {
                String table = "hung" + i % hungTables;
                platform.start(() -> hang(table));
                pass(pauseMillis);
            }
            pass(600);
            for (int round = 0; round < 100; round++) {
                for (IoClass ioClass : List.of(IoClass.LOG, IoClass.FOREGROUND)) {
                    for (String table : List.of("healthy", "")) {
                        long startNanos = platform.nanoTime();
                        ioClass.run(() -> io.once(table, 0, () -> pass(25)));
                        waitsMillis.add((platform.nanoTime() - startNanos) / 1e6);
                    }
                }
            }
        });

        assertThat(waitsMillis).hasSize(400);
        assertThat(percentile(90)).isLessThan(30);
        assertThat(percentile(100))
                .as("with the time that it takes to find a log silent")
                .isLessThan(1000);
    }

    @Test
    void soDoDozensThatBeginToHangAtOnce() {
        attemptsMillis = List.of(750, 1500, 3000); // Those of S3.
        tablesWhoseStoreHangsLeaveConnectionsToTheOthers(100, 2, 0);
    }

    /** With the connections of a small process. Each table checks its log eight times a second, as one commit does. */
    @Test
    void aHundredTablesFindConnectionsSoonAfterTheirStoreHasHung() {
        IoScheduler small = new IoScheduler(platform, 48);
        double backMillis = nowMillis() + 10_000;
        run(() -> {
            for (int i = 0; nowMillis() < backMillis + 3000; i++) {
                String table = "t" + i % 100;
                for (int call = 0; call < 8; call++) {
                    platform.start(() -> IoClass.LOG.run(() -> callStoreThatHangsUntil(backMillis, small, table)));
                }
                pass(10);
            }
            pass(10_000);
        });

        assertThat(waitsMillis).isNotEmpty();
        assertThat(percentile(100)).as("the wait for a connection").isLessThan(1000);
    }

    /** Notes the wait for a connection if the store was back when the call began. Attempts time out as on S3. */
    private void callStoreThatHangsUntil(double backMillis, IoScheduler calls, String table) {
        double start = nowMillis();
        Runnable noteWait = () -> {
            if (start >= backMillis) {
                waitsMillis.add(nowMillis() - start);
            }
        };
        try {
            calls.once(table, 0, () -> {
                noteWait.run();
                for (int timeout = 750; nowMillis() < backMillis; timeout *= 2) {
                    pass(timeout);
                    if (timeout == 3000 || !IoScheduler.awaitTurnToRetry()) {
                        throw new StoreException("Timed out.");
                    }
                }
                return pass(25);
            });
        } catch (StoreException | NoAnswerException failed) {
            noteWait.run();
        }
    }

    private void hang(String table) {
        for (int attempt = 0; attempt < 5; attempt++) {
            try {
                IoClass.LOG.run(() -> io.hedged(table, Kind.READ, 0, () -> {
                    Iterator<Integer> attempts = attemptsMillis.iterator();
                    do {
                        pass(attempts.next());
                    } while (attempts.hasNext() && IoScheduler.awaitTurnToRetry());
                    throw new StoreException("Timed out.");
                }));
            } catch (StoreException | NoAnswerException expected) {
                // Its clients try again.
            }
        }
    }

    @Test
    void backgroundWorkLeavesANarrowStoreToTheLog() {
        run(() -> {
            fillAhead(() -> throughLink(1 << 20), 2000);
            callLog(Kind.READ, 50, 20, () -> throughLink(500));
        });

        assertThat(percentile(90)).isLessThan(30);
        assertThat(backgroundBytes / 20).isGreaterThan(25_000_000);
    }

    @Test
    void aStoresOwnNoiseDoesNotHoldTheBackgroundBack() {
        run(() -> {
            fillAhead(() -> distant(25, 100) + 12, 2000);
            callLog(Kind.READ, 50, 12, () -> distant(25, 100));
        });

        assertThat(backgroundBytes / 10).isGreaterThan(64 << 20);
    }

    @Test
    void aNewProcessSoonFillsItsDiskAsFastAsAWideStoreAllows() {
        run(() -> {
            fillAhead(() -> 20, 0);
            callLog(Kind.READ, 50, 4, () -> 20);
        });

        assertThat(io.backgroundBytesPerSecond()).isGreaterThan(400 << 20);
    }

    @Test
    void norDoTheManyCallsOfABusyLogBesideCollections() {
        run(() -> {
            fillAhead(() -> distant(25, 100) + 12, 2000);
            for (int i = 0; i < 40; i++) {
                callLog(Kind.READ, 700, 0.3, () -> distant(25, 100));
                scheduler.freeze(tasks, Duration.ofMillis(20));
            }
        });

        assertThat(backgroundBytes / 10).isGreaterThan(64 << 20);
    }

    private void run(Runnable story) {
        assertThat(scheduler.run(story, () -> {})).isNull();
    }

    private void callLog(Kind kind, int perSecond, double seconds, DoubleSupplier millis) {
        call(IoClass.LOG, kind, perSecond, seconds, millis);
    }

    private void call(IoClass ioClass, Kind kind, int perSecond, double seconds, DoubleSupplier millis) {
        for (int i = 0; i < perSecond * seconds; i++) {
            platform.start(() -> {
                double start = nowMillis();
                try {
                    ioClass.run(() -> io.hedged("t", kind, 0, () -> pass(millis.getAsDouble())));
                    waitsMillis.add(nowMillis() - start);
                } catch (StoreException failed) {
                    // The test looks at what was sent.
                }
            });
            pass(-Math.log(1 - random.nextDouble()) * 1000 / perSecond);
        }
    }

    /** Twelve threads fetch a mebibyte at a time. */
    private void fillAhead(DoubleSupplier millis, int afterMillis) {
        for (int i = 0; i < 12; i++) {
            platform.start(() -> IoClass.FILL_AHEAD.run(() -> {
                pass(afterMillis);
                while (io.once("t", 1 << 20, () -> pass(millis.getAsDouble()))) {
                    backgroundBytes += 1 << 20;
                }
            }));
        }
    }

    /** Log-normal, and one request in 200 stalls. */
    private double distant(double median, double p99) {
        double stall = random.nextInt(200) == 0 ? random.nextDouble(200, 1000) : 0;
        return median * Math.pow(p99 / median, random.nextGaussian() / 2.326) + stall;
    }

    /** 10 ms away, behind one queue that carries 66 MB a second. */
    private double throughLink(int bytes) {
        linkFreeMillis = Math.max(linkFreeMillis, nowMillis()) + bytes / 66_000.0;
        return linkFreeMillis - nowMillis() + 10;
    }

    private boolean pass(double millis) {
        platform.sleep(Duration.ofNanos((long) (millis * 1e6)));
        return true;
    }

    private double nowMillis() {
        return platform.nanoTime() / 1e6;
    }

    private double percentile(int percent) {
        return waitsMillis.stream().sorted().toList().get((waitsMillis.size() - 1) * percent / 100);
    }

    private final class SimulatedTime implements Platform {
        @Override
        public long nowMillis() {
            return nanoTime() / 1_000_000;
        }

        @Override
        public long nanoTime() {
            return scheduler.nowNanos();
        }

        @Override
        public long randomLong() {
            return random.nextLong();
        }

        @Override
        public void sleep(Duration duration) {
            scheduler.await(duration, "slept");
        }

        @Override
        public boolean acquire(Semaphore signal, Duration timeout) {
            scheduler.awaitSignal(signal, timeout);
            return signal.tryAcquire();
        }

        @Override
        public void start(Runnable job) {
            scheduler.spawn(tasks, "started", job);
        }

        @Override
        public Lock newLock() {
            return new SimulatedLock(scheduler, random);
        }
    }
}
