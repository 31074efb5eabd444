package dev.ledgerline.core.table;

import dev.ledgerline.core.platform.Platform;
import java.time.Duration;

/**
 * Spreads out work that every coordinator begins at the same moment, and that no request waits for. Each rest is in
 * proportion to the step before it, so the slower the store becomes, the less it is asked. For one thread.
 */
final class Pace {
    private static final int REST_IN_STEPS = 2;

    /** A longer step was a stall, and says nothing about the next. */
    private static final Duration LONGEST_REST = Duration.ofMillis(500);

    private final Platform platform;
    private long stepBeganNanos;

    Pace(Platform platform) {
        this.platform = platform;
        this.stepBeganNanos = platform.nanoTime();
    }

    void endStep(boolean rest) {
        if (rest) {
            long stepNanos = platform.nanoTime() - stepBeganNanos;
            platform.sleep(Duration.ofNanos(Math.min(REST_IN_STEPS * stepNanos, LONGEST_REST.toNanos())));
        }
        stepBeganNanos = platform.nanoTime();
    }
}
