package dev.ledgerline.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.io.IoScheduler;
import dev.ledgerline.core.store.ForwardingStore;
import dev.ledgerline.core.store.MemoryStore;
import dev.ledgerline.core.store.ScheduledStore;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Bulk work runs behind all other work, and takes nothing that a request needs. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BulkThreadsTest {
    private final Platform platform = SystemPlatform.of(400, true);

    @AutoClose
    private final Cores cores = Cores.pool(2, 0, platform);

    @Test
    void bulkWorkAndItsHelpersHaveTheLowestPriorityAndTheirOwnClassOfCalls() {
        Set<String> seen = ConcurrentHashMap.newKeySet();
        Phaser together = new Phaser(3);

        cores.inBulk(() -> {
            cores.forEachBlocking(3, i -> {
                together.arriveAndAwaitAdvance();
                seen.add(priority() + " " + IoClass.current());
            });
            return true;
        });

        assertThat(seen).containsExactly(Thread.MIN_PRIORITY + " BULK");
        assertThat(IoClass.current()).isEqualTo(IoClass.FOREGROUND);
    }

    @Test
    void itsFailureReachesTheCallerAsItIs() {
        LedgerlineException refusal = LedgerlineException.badRequest("No.");

        assertThatThrownBy(() -> cores.inBulk(() -> {
                    throw refusal;
                }))
                .isSameAs(refusal);
    }

    @Test
    void itsCallsToTheStoreGiveWayUnlessTheyAreTheLogs() {
        IoScheduler io = new IoScheduler(platform);
        Supplier<Integer> call = () -> io.hedged("t", IoScheduler.Kind.READ, 0, BulkThreadsTest::priority);

        assertThat(IoClass.BULK.call(call)).isEqualTo(Thread.MIN_PRIORITY);
        assertThat(cores.inBulk(() -> IoClass.LOG.call(call))).isEqualTo(Thread.NORM_PRIORITY);
    }

    @Test
    void aThreadThatItStartsForOthersHasTheUsualPriority() {
        CompletableFuture<Integer> started = new CompletableFuture<>();

        cores.inBulk(() -> {
            Daemons.named("test", () -> started.complete(priority())).start();
            return true;
        });

        assertThat(started.join()).isEqualTo(Thread.NORM_PRIORITY);
    }

    @Test
    void itTakesAllCoresAndLeavesRequestsTheirTurns() {
        Turns turns = new Turns(2, Duration.ofHours(1), () -> 0, () -> 0);
        turns.inTurn(new Effort(), () -> true);
        Phaser running = new Phaser(3);
        Semaphore end = new Semaphore(0);
        for (int i = 0; i < 2; i++) {
            platform.bulk()
                    .start(() -> turns.inTurn(Effort.bulk(), () -> {
                        running.arrive();
                        end.acquireUninterruptibly();
                        return true;
                    }));
        }

        running.arriveAndAwaitAdvance();

        assertThat(turns.freeForCheapWork()).isEqualTo(2);
        end.release(2);
    }

    @Test
    void aRequestsReadsFindThreadsWhileItsOwnHoldAllOfTheirs() {
        WaitingThreads fetchers = new WaitingThreads(platform, 2);
        Semaphore end = new Semaphore(0);
        Phaser waiting = new Phaser(5);
        for (int i = 0; i < 2; i++) {
            platform.start(() -> IoClass.BULK.run(() -> fetchers.forEach(2, read -> {
                waiting.arrive();
                end.acquireUninterruptibly();
            })));
        }
        waiting.arriveAndAwaitAdvance();
        Phaser together = new Phaser(2);

        fetchers.forEach(2, read -> together.arriveAndAwaitAdvance());

        assertThat(together.getPhase()).isOne();
        end.release(4);
    }

    @Test
    void aRequestsCallFindsAConnectionWhileItsOwnQueue() {
        IoScheduler io = new IoScheduler(platform, 16);
        Semaphore end = new Semaphore(0);
        for (int i = 0; i < 16; i++) {
            platform.start(() -> IoClass.BULK.call(() -> io.once("t", 0, () -> {
                end.acquireUninterruptibly();
                return true;
            })));
        }
        while (io.calls() + io.waitingCalls() < 16) {
            platform.sleep(Duration.ofMillis(1));
        }

        assertThat(io.once("t", 0, () -> "answered")).isEqualTo("answered");

        assertThat(io.isCrowded()).isFalse();
        end.release(16);
    }

    @Test
    void aCreateOfItsThatStallsIsSentAgain() {
        Semaphore end = new Semaphore(0);
        AtomicBoolean hasStalled = new AtomicBoolean();
        Store stalling = new ForwardingStore(new MemoryStore()) {
            @Override
            public boolean create(String name, ByteBuffer... content) {
                if (!hasStalled.getAndSet(true)) {
                    end.acquireUninterruptibly();
                }
                return super.create(name, content);
            }
        };
        Store store = new ScheduledStore(stalling, new IoScheduler(platform));

        assertThat(IoClass.BULK.call(() -> store.create("result", ByteBuffer.allocate(1))))
                .isTrue();

        end.release();
    }

    private static int priority() {
        return Thread.currentThread().getPriority();
    }
}
