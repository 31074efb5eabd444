package dev.ledgerline.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LatenciesTest {
    private final Random random = new Random(1);
    private final Latencies latencies = new Latencies();

    @Test
    void aStoreWhoseTimesVaryWidelySeldomSeemsSlowUntilItIs() {
        assertThat(slowGroups(2_000, 25)).isLessThan(20);
        assertThat(slowGroups(20, 75)).isGreaterThan(12);
    }

    /** The 99th percentile is four times the median. */
    private long slowGroups(int groups, int medianMillis) {
        return IntStream.range(0, groups * Latencies.GROUP)
                .filter(call -> latencies.add((long) (medianMillis * 1e6 * Math.exp(0.6 * random.nextGaussian()))))
                .count();
    }
}
