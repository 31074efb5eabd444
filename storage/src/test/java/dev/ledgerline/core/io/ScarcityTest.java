package dev.ledgerline.core.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.ManualClock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ScarcityTest {
    private final ManualClock clock = new ManualClock(1);
    private final IoScheduler scheduler = new IoScheduler(clock);

    @Test
    void callsAreScarceForAWhileAfterThoseOfALogHaveQueued() {
        assertThat(IoClass.LOG.call(() -> holding(10))).isFalse();
        AtomicBoolean wasScarceWhileOneQueued = new AtomicBoolean();
        clock.onNextSleepOf(Duration.ofMillis(1), () -> wasScarceWhileOneQueued.set(scheduler.isScarce()));

        assertThatThrownBy(() -> IoClass.LOG.call(() -> holding(IoScheduler.MOST_CALLS)))
                .isInstanceOf(NoAnswerException.class);

        assertThat(wasScarceWhileOneQueued).isTrue();
        clock.advance(Duration.ofSeconds(3));
        assertThat(scheduler.isScarce()).isFalse();
    }

    private boolean holding(int calls) {
        return calls == 0 ? scheduler.isScarce() : scheduler.once("t", 0, () -> holding(calls - 1));
    }
}
