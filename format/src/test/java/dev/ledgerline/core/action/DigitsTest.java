package dev.ledgerline.core.action;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.util.Random;
import java.util.stream.DoubleStream;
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

    @Test
    void doublesArePrintedInTheFewestDigitsThatNameThem() {
        Random random = new Random(1);
        DoubleStream edges = DoubleStream.of(0, 1e-3, 1e7, 9_999_999.99999999, 1, 0.1, 1e300, Double.MIN_VALUE);
        DoubleStream decimals = random.longs(50_000)
                .mapToDouble(bits -> (bits >> random.nextInt(Long.SIZE)) / Math.pow(10, random.nextInt(12)));
        DoubleStream.concat(edges, decimals)
                .flatMap(value -> DoubleStream.of(value, -value, Math.nextUp(value), Math.nextDown(value)))
                .forEach(value ->
                        assertThat(new JsonBuffer(0).floating(value)).hasToString(NumberOutput.toString(value, true)));
    }

    private static void check(long value) {
        assertThat(new JsonBuffer(0).number(value)).hasToString(Long.toString(value));
    }
}
