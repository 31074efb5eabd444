package dev.ledgerline.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConvertersTest {
    @ParameterizedTest
    @CsvSource({
        "256MiB,268435456",
        "1gib,1073741824",
        "1.5G,1610612736",
        "500MB,500000000",
        "'20 GiB',21474836480",
        "17,17"
    })
    void sizesAreReadAsPeopleWriteThem(String text, long bytes) {
        assertThat(new ByteSize().convert(text)).isEqualTo(bytes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-1GiB", "GiB", "1 giga", "99999999TiB"})
    void whatIsNoSizeIsRefusedWithAnExample(String text) {
        assertThatThrownBy(() -> new ByteSize().convert(text)).hasMessageContaining("20GiB");
    }

    @ParameterizedTest
    @CsvSource({"250ms,PT0.25S", "30s,PT30S", "5m,PT5M", "7d,P7D", "P7D,P7D", "pt12h,PT12H"})
    void periodsAreShortOrIso(String text, Duration period) {
        assertThat(new Period().convert(text)).isEqualTo(period);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1M", " 12M", "P1M", "1mo"})
    void whatMayMeanMonthsIsNoPeriod(String text) {
        assertThatThrownBy(() -> new Period().convert(text)).hasMessageContaining("onths");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2026-12-01 08:00:00", "2026-12-01T08:00:00Z", "2026-12-01T09:00:00+01:00"})
    void aTimeIsInUtcUnlessItHasAnOffset(String text) {
        assertThat(new Timestamp().convert(text)).isEqualTo("2026-12-01T08:00:00Z");
    }

    @Test
    void storedTextCannotDriveTheTerminal() {
        assertThat(new TextTable().row("A", "B").row("x\033[2Jy", 1).toString()).isEqualTo("A       B\nx?[2Jy  1\n");
    }

    @Test
    void progressShowsTheShareThatIsDone() {
        try (Progress progress = Progress.start("Sorting", 4000, "files")) {
            progress.add(1000);

            assertThat(progress.line(3)).isEqualTo("Sorting [######                  ] 25%  1,000 files  3 s");
        }
    }
}
