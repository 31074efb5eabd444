package dev.ledgerline.core.cache;

import dev.ledgerline.core.io.HedgeBudget;
import dev.ledgerline.core.io.Latencies;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * When an urgent request to a lender is late, and whether the next lender may be asked too. The time follows what all
 * lenders have lately taken, and their answers pay for the copies. Thread-safe.
 */
final class LoanHedging {
    private static final Duration FIRST_GUESS = Duration.ofMillis(8);
    private static final int HEDGES_PER_SECOND = 40;
    private static final int SMALLEST_CLASS_BYTES = 16 << 10;
    private static final int SIZE_CLASSES = 4;

    /** By the size of the whole round, since its replies share the borrower's link. Each class is four times the last. */
    private final List<Latencies> bySize = Stream.generate(() -> new Latencies(FIRST_GUESS))
            .limit(SIZE_CLASSES)
            .toList();

    private final HedgeBudget budget;

    LoanHedging(Platform platform) {
        this.budget = new HedgeBudget(platform, HEDGES_PER_SECOND);
    }

    long delayNanos(long roundBytes) {
        return latenciesOf(roundBytes).slowNanos();
    }

    void answered(long roundBytes, long tookNanos) {
        latenciesOf(roundBytes).add(tookNanos);
        budget.earn();
    }

    /** @param isPressing whether a small request has waited for twice the delay. Half of the budget is saved for those */
    boolean tryPay(boolean isPressing) {
        return isPressing ? budget.trySpend() : budget.trySpendSpare();
    }

    private Latencies latenciesOf(long roundBytes) {
        int sizeClass = 0;
        while (sizeClass < SIZE_CLASSES - 1 && roundBytes > (long) SMALLEST_CLASS_BYTES << (2 * sizeClass)) {
            sizeClass++;
        }
        return bySize.get(sizeClass);
    }
}
