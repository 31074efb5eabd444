package dev.ledgerline.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GuidedSearchTest {
    @Test
    void agreesWithCountingHoweverTheKeysAreSpread() {
        Random random = new Random(1);
        long[] extremes = {Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, 0, Long.MAX_VALUE - 1, Long.MAX_VALUE};
        LongSupplier[] spreads = {
            random::nextLong,
            () -> random.nextInt(20),
            () -> random.nextLong() >> random.nextInt(64),
            () -> ((long) random.nextInt(3) << 50) + random.nextInt(10_000),
            () -> random.nextInt(50) == 0 ? extremes[random.nextInt(extremes.length)] : random.nextInt(),
            () -> extremes[random.nextInt(extremes.length)]
        };
        for (int round = 0; round < 600; round++) {
            LongSupplier spread = spreads[round % spreads.length];
            int size = 1 + random.nextInt(1 << random.nextInt(Ranks.BITS + 1));
            long[] sorted = LongStream.generate(spread).limit(size).sorted().toArray();
            long[] keys = LongStream.concat(LongStream.generate(spread).limit(50), Arrays.stream(extremes))
                    .toArray();
            int[] places = new int[keys.length];

            new GuidedSearch(sorted).firstNotBelow(keys, keys.length, places);

            assertThat(places)
                    .isEqualTo(Arrays.stream(keys)
                            .mapToInt(key -> (int)
                                    Arrays.stream(sorted).filter(x -> x < key).count())
                            .toArray());
        }
    }
}
