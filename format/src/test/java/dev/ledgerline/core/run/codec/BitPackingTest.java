package dev.ledgerline.core.run.codec;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BitPackingTest {
    @Test
    void numbersOfAnyWidthAndStepComeBackWithTheirExtremes() {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            long[] values = randomNumbers(random);
            ByteSink out = new ByteSink(0);

            Vector.Extremes extremes = BitPacking.write(values, values.length, out);

            long[] read = new long[values.length];
            BitPacking.read(new ByteSource().wrap(out.bytes, 0, out.size), values.length, 0, values.length, read);
            assertArrayEquals(values, read);
            assertEquals(Arrays.stream(values).min().orElseThrow(), values[extremes.lowestRow()]);
            assertEquals(Arrays.stream(values).max().orElseThrow(), values[extremes.highestRow()]);
        }
    }

    @Test
    void theStepIsTheGreatestCommonDivisorOfTheDistances() {
        Random random = new Random(2);
        for (int round = 0; round < 20_000; round++) {
            long[] values = randomNumbers(random);
            long base = Arrays.stream(values).min().orElseThrow();
            long range = Arrays.stream(values).max().orElseThrow() - base;
            BigInteger divisor = Arrays.stream(values)
                    .mapToObj(value -> BigInteger.valueOf(value).subtract(BigInteger.valueOf(base)))
                    .reduce(BigInteger.ZERO, BigInteger::gcd);

            assertEquals(
                    range == 0 ? 1 : divisor.longValue(),
                    Step.common(values, values.length, base, range).size());
        }
    }

    /** Multiples of one step from one base, which may wrap around. */
    private static long[] randomNumbers(Random random) {
        long base = random.nextLong() >> random.nextInt(Long.SIZE);
        long step = random.nextLong() >>> random.nextInt(Long.SIZE) << random.nextInt(8);
        int unusedBits = random.nextInt(Long.SIZE);
        return random.longs(1 + random.nextInt(70))
                .map(bits -> base + step * (bits >>> unusedBits))
                .toArray();
    }
}
