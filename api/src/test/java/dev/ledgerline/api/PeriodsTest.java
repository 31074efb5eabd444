package dev.ledgerline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PeriodsTest {
    @ParameterizedTest
    @CsvSource({"P1W,168", "p2w,336", "P1W2DT3H,219", "P1WT1H,169", "P7D,168", "PT12H,12"})
    void aRetentionMayBeGivenInWeeks(String period, long hours) {
        assertThat(retention(period)).isEqualTo(Duration.ofHours(hours));
    }

    @ParameterizedTest
    @ValueSource(strings = {"P1M", "P1Y", "P1M1W", "P1W1W", "-P1W1D", "P999999999W", "W", "1 week"})
    void aPeriodOfNoFixedLengthIsRefusedWithTheUnitsThatWillDo(String period) {
        assertThatThrownBy(() -> retention(period))
                .hasMessageContaining("\"retention\" must be a period in weeks, days");
    }

    private static Duration retention(String period) {
        return Json.readRequest(("{\"retention\":\"" + period + "\"}").getBytes(UTF_8), TableChange.class)
                .retention();
    }
}
