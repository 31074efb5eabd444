package dev.ledgerline.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PaceTest {
    private final ManualClock clock = new ManualClock(1);
    private final Pace pace = new Pace(clock);

    @Test
    void eachRestFollowsTheStepBeforeItAlone() {
        assertThat(restAfter(30, true)).isEqualTo(60);
        assertThat(restAfter(100, false)).isZero();
        assertThat(restAfter(10, true)).isEqualTo(20);
    }

    @Test
    void aStallIsNotFollowedByALongerOne() {
        assertThat(restAfter(60_000, true)).isEqualTo(500);
    }

    private long restAfter(long stepMillis, boolean rest) {
        clock.advance(Duration.ofMillis(stepMillis));
        long before = clock.nowMillis();
        pace.endStep(rest);
        return clock.nowMillis() - before;
    }
}
