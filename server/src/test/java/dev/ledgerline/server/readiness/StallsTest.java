package dev.ledgerline.server.readiness;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallsTest {
    private final Stalls stalls = new Stalls(0);
    private long nowNanos;

    @Test
    void aLongCollectionEverySecondIsTolerated() {
        for (int second = 0; second < 10; second++) {
            tick(35, 21);
            tick(1, 300);
            assertThat(stalls.areConstant()).isFalse();
        }
    }

    @Test
    void aTenthOfTheProcessorShowsWithinASecondAndIsThenForgotten() {
        tick(20, 50);
        assertThat(stalls.areConstant()).isTrue();

        tick(50, 21);
        assertThat(stalls.areConstant()).isFalse();
    }

    private void tick(int times, long millisApart) {
        for (int i = 0; i < times; i++) {
            nowNanos += millisApart * 1_000_000;
            stalls.tick(nowNanos);
        }
    }
}
