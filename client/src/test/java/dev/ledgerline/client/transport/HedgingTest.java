package dev.ledgerline.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HedgingTest {
    private static long millis(long count) {
        return Duration.ofMillis(count).toNanos();
    }

    @Test
    void theDelayFollowsRecentLatency() {
        Hedging reads = Hedging.ofReads();
        assertThat(reads.delayNanos()).isEqualTo(millis(1000));

        reads.answeredAfter(millis(20));
        assertThat(reads.delayNanos()).isEqualTo(millis(60));

        IntStream.range(0, 20).forEach(i -> reads.answeredAfter(millis(5000)));
        assertThat(reads.delayNanos()).isGreaterThan(millis(10_000));

        IntStream.range(0, 100).forEach(i -> reads.answeredAfter(millis(1)));
        assertThat(reads.delayNanos()).isEqualTo(millis(50));
    }

    @Test
    void whenAllRequestsAreLateOneInTenIsHedged() {
        Hedging writes = Hedging.ofWrites();
        IntStream.range(0, 1000).forEach(i -> writes.answeredAfter(millis(30)));

        int hedged = 0;
        for (int i = 0; i < 100; i++) {
            hedged += writes.tryPay(writes.delayNanos()) ? 1 : 0;
            writes.answeredAfter(millis(2000));
        }

        assertThat(hedged).isEqualTo(10);
    }

    @Test
    void anEmptyBudgetHoldsUpNeitherAStuckRequestNorOneAfterAHedgeThatHelped() {
        Hedging writes = Hedging.ofWrites();
        assertThat(writes.tryPay(millis(1000))).isTrue();

        assertThat(writes.tryPay(millis(1000))).isFalse();
        assertThat(writes.tryPay(millis(10_001))).isTrue();
        writes.refund();
        assertThat(writes.tryPay(millis(1000))).isTrue();
    }
}
