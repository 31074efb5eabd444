package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.At;
import dev.ledgerline.api.CommitOptions;
import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.cluster.Peers;
import dev.ledgerline.core.disk.TestResources;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.store.FaultyStore;
import dev.ledgerline.core.store.StoreStep;
import dev.ledgerline.core.table.Model.Edit;
import dev.ledgerline.core.tenure.Tenures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Real threads on three coordinators, for the races between store steps that the simulation cannot reach.
 * {@code -Dcommits=100000} runs it for longer.
 */
class ThreadedPipelineTest {
    private static final int COMMITS = Integer.getInteger("commits", 1000);
    private static final int COORDINATORS = 3;

    private final FaultyStore store = new FaultyStore();
    private final List<TestResources> resources = new ArrayList<>();
    private final List<Ledger> ledgers = new ArrayList<>();
    private final Map<Long, String> acknowledged = new ConcurrentHashMap<>();
    private final AtomicLong revealed = new AtomicLong();
    private final AtomicInteger begun = new AtomicInteger();

    @AfterEach
    void close() {
        ledgers.forEach(ledger -> ledger.planner().close());
        resources.forEach(own -> own.resources().close());
    }

    @Test
    @Timeout(600)
    void everyCommitLandsOnceAndNoReadGoesBackwardsThroughTakeovers() {
        for (int i = 0; i < COORDINATORS; i++) {
            start(String.valueOf(i));
        }
        any().create(TableFixture.NAME, TableFixture.DEFINITION.withCheckpointInterval(200));
        List<CompletableFuture<Void>> threads = new ArrayList<>();
        repeat(threads, 24, 0, this::commit);
        repeat(threads, 4, 1, this::read);
        repeat(threads, 2, 150, ledger -> TableFixture.takeOver(ledger.table(TableFixture.NAME)));
        repeat(threads, 1, 5, Ledger::checkpointDue);
        repeat(threads, 1, 5, Ledger::compactDue);
        repeat(threads, 1, 20, Ledger::tidy);
        threads.forEach(CompletableFuture::join);

        Table table = any().table(TableFixture.NAME);
        assertThat(table.describe(At.newest()).version()).isEqualTo(acknowledged.size());
        acknowledged.forEach((version, author) ->
                assertThat(table.commitAt(version).info().author()).isEqualTo(author));
        assertThat(takeovers()).isGreaterThan(1);
        assertThat(table.verify().problems()).isEmpty();
    }

    private long takeovers() {
        return ledgers.stream()
                .flatMap(ledger -> ledger.status().stream())
                .mapToLong(TableStatus::takeovers)
                .sum();
    }

    private void commit(Ledger ledger) {
        String name = "file-" + begun.incrementAndGet();
        byte[] lines = Edit.add(name, 1).jsonLines(true);
        CommitOptions options = CommitOptions.NONE.withIdempotencyKey(name).withAuthor(name);
        long floor = revealed.get();
        // The store never fails, so only a lost wake-up could leave the outcome unknown.
        long version = ledger.table(TableFixture.NAME)
                .commitLines(lines, lines.length, options)
                .version();
        assertThat(version).isGreaterThan(floor);
        assertThat(acknowledged.put(version, name)).isNull();
        revealed.accumulateAndGet(version, Math::max);
    }

    private void read(Ledger ledger) {
        long floor = revealed.get();
        long version = ledger.table(TableFixture.NAME).readingAhead(At.newest(), View::version);
        assertThat(version).isGreaterThanOrEqualTo(floor);
        revealed.accumulateAndGet(version, Math::max);
    }

    private void repeat(List<CompletableFuture<Void>> threads, int count, int meanPauseMillis, Consumer<Ledger> work) {
        Runnable loop = () -> {
            while (begun.get() < COMMITS || takeovers() < 2) {
                try {
                    work.accept(any());
                } catch (LedgerlineException e) {
                    assertThat(e.code()).as(e.detail()).isEqualTo(ErrorCode.BUSY);
                    assertThat(e.detail()).doesNotContain("too slow");
                }
                pauseUpTo(2000L * meanPauseMillis);
            }
        };
        for (int i = 0; i < count; i++) {
            threads.add(CompletableFuture.runAsync(loop, Platform.system()::start));
        }
    }

    private Ledger any() {
        return ledgers.get(ThreadLocalRandom.current().nextInt(COORDINATORS));
    }

    private static void pauseUpTo(long micros) {
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(1000 * micros + 1));
    }

    private static void delay(StoreStep step) {
        if (step.name().contains("/log/") || step.name().contains(Tenures.FOLDER)) {
            pauseUpTo(step.isWrite() && ThreadLocalRandom.current().nextInt(20) == 0 ? 30_000 : 1_000);
        }
    }

    private void start(String self) {
        FaultyStore own = store.newProcess();
        own.moveFarAway();
        own.onEveryStep(ThreadedPipelineTest::delay);
        TestResources process = TestResources.create(256 << 20);
        resources.add(process);
        ledgers.add(new Ledger(Stores.layered(own, process.resources()), process.resources(), new Peers() {
            @Override
            public String self() {
                return self;
            }

            @Override
            public Pending<byte[]> call(String address, String table, byte[] request) {
                Pending<byte[]> received =
                        ledgers.get(Integer.parseInt(address)).receive(table, request);
                CompletableFuture<byte[]> reply = received.smooth()
                        .thenCompose(isSmooth -> CompletableFuture.supplyAsync(
                                received::finish, isSmooth ? Runnable::run : Platform.system()::start));
                return new Pending<>(reply.thenApply(arrived -> true), reply::join);
            }

            @Override
            public boolean offersProofs(String address) {
                return !self.equals("0");
            }

            @Override
            public byte[] slotsAfter(String address, String table, Feed.Question question, Duration patience) {
                return ledgers.get(Integer.parseInt(address)).slotsAfter(table, question);
            }

            @Override
            public boolean isAlive(String address) {
                return true;
            }
        }));
    }
}
