package dev.ledgerline.rows.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IsoTimeTest {
    @Test
    void theShortcutReadsWhatTheGeneralRulesDo() {
        TimeText times = new TimeText(null);
        List<String> samples = List.of(
                "2026-12-01",
                "2024-02-29 23:59:59",
                "0001-01-01T00:00:00.5Z",
                "2026-12-01 08:00:00.123456789+00",
                "2026-12-01T08:00:00+00:00");
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            StringBuilder text = new StringBuilder(samples.get(round % samples.size()));
            int at = 8 + random.nextInt(text.length() - 8);
            text.replace(
                    at,
                    at + random.nextInt(3),
                    random.nextBoolean() ? "" : "" + "0139.:+Z T".charAt(random.nextInt(10)));

            // Slashes mean the same, and are not the shortcut's.
            String slashed = text.substring(0, 8).replace('-', '/') + text.substring(8);
            assertThat(times.parse(text.toString())).as(text.toString()).isEqualTo(times.parse(slashed));
        }
    }
}
