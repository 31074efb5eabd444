package dev.ledgerline.core.action;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DigitsTest {
    @Test
    void everyGroupOfFourDigitsIsPrintedInEveryPlace() {
        LongStream.range(0, 10_000).forEach(group -> LongStream.of(1, 10_001, 1_000_100_010_001L)
                .forEach(places -> check(group * places)));
    }

    @Test
    void numbersOfEveryLengthAndSignArePrinted() {
        LongStream.iterate(1, power -> power * 10).limit(19).forEach(power -> LongStream.of(power - 1, power, -power)
                .forEach(DigitsTest::check));
        LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE).forEach(DigitsTest::check);
        Random random = new Random(1);
        random.longs(20_000).forEach(bits -> check(bits >> random.nextInt(Long.SIZE)));
    }

    private static void check(long value) {
        assertThat(new JsonBuffer(0).number(value)).hasToString(Long.toString(value));
    }
}
