package dev.ledgerline.core.memory;

import static dev.ledgerline.core.memory.MemoryBudget.Use.COMMIT;
import static dev.ledgerline.core.memory.MemoryBudget.Use.MAINTENANCE;
import static dev.ledgerline.core.memory.MemoryBudget.Use.PLAN;
import static dev.ledgerline.core.store.StoreContract.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private final SleepCounter platform = new SleepCounter();
    private final MemoryBudget budget = new MemoryBudget(100 << 20, platform);

    @Test
    void theTotalIsNeverExceededAndEveryShareStaysObtainable() {
        Random random = new Random(1);
        List<Reservation> held = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            Use use = List.of(Use.values()).get(random.nextInt(3));
            long bytes = random.nextInt(1 << (10 + random.nextInt(16)));
            boolean withinShare = budget.usedBytes(use) + bytes <= budget.shareBytes(use);
            Reservation granted = budget.tryReserve(use, "step", bytes);
            assertThat(granted != null || !withinShare).isTrue();
            if (granted != null) {
                held.add(granted);
            } else {
                held.remove(random.nextInt(held.size())).close();
            }
            if (!held.isEmpty()) {
                held.get(random.nextInt(held.size())).tryResize(bytes);
            }

            assertThat(budget.usedBytes(COMMIT) + budget.usedBytes(MAINTENANCE) + budget.usedBytes(PLAN))
                    .isEqualTo(held.stream().mapToLong(Reservation::bytes).sum())
                    .isLessThanOrEqualTo(budget.totalBytes());
        }
    }

    @Test
    void aSmallCommitGetsPastTheLargestSort() {
        budget.reserve(COMMIT, "a sort", budget.limitBytes(COMMIT));

        assertThat(budget.tryReserve(COMMIT, "another sort", 1 << 20)).isNull();
        assertThat(budget.tryReserve(COMMIT, "ten files", 64 << 10)).isNotNull();
    }

    @Test
    void aWaiterGetsMemoryThatIsReleasedMeanwhile() {
        platform.duringSleep = budget.reserve(PLAN, "first", budget.limitBytes(PLAN))::close;

        assertThat(budget.reserve(PLAN, "second", 10 << 20).bytes()).isEqualTo(10 << 20);
        assertThat(budget.openReservations()).containsExactly("second (10 MiB)");
    }

    @Test
    void aWaitEndsInBusyAndTheImpossibleIsRefusedAtOnce() {
        assertFailsWith(ErrorCode.TOO_LARGE, "Raise --memory", () -> budget.reserve(PLAN, "a plan", 90 << 20));
        assertThat(platform.nanos).isZero();

        budget.reserve(PLAN, "first", budget.limitBytes(PLAN));
        assertFailsWith(ErrorCode.BUSY, "1.5 MiB of memory", () -> budget.reserve(PLAN, "a plan", 3 << 19));
    }

    @Test
    void aClosedReservationHoldsNothingAndCannotGrow() {
        Reservation reservation = budget.reserve(PLAN, "a plan", 1000);
        reservation.close();
        reservation.close();

        assertThat(reservation.tryResize(10)).isFalse();
        assertThat(budget.usedBytes(PLAN)).isZero();
    }

    private static final class SleepCounter implements Platform {
        long nanos;
        Runnable duringSleep = () -> {};

        @Override
        public long nowMillis() {
            return 0;
        }

        @Override
        public long nanoTime() {
            return nanos;
        }

        @Override
        public long randomLong() {
            return 0;
        }

        @Override
        public void sleep(Duration duration) {
            nanos += duration.toNanos();
            duringSleep.run();
        }

        @Override
        public Lock newLock() {
            return new ReentrantLock();
        }
    }
}
