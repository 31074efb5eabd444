package dev.ledgerline.server.admission;

import java.time.Duration;

/**
 * Tells a queue that is longer than its clients will wait from one that is merely long. The length of a wait cannot:
 * a burst, a pause of the store and a crowd of patient clients all make long ones, and are best served in order. So the
 * evidence is requests that were lost. Not thread-safe. The rivals are measured in journal/overload.md.
 */
final class OverloadDetector {
    static final Duration WINDOW = Duration.ofSeconds(2);

    /** One or two may be users who changed their minds. */
    static final int LOSSES_TO_BEGIN = 3;

    /** Patient clients repeat what is refused, so a few losses must not keep up the state that causes them. */
    private static final int ADMITTED_PER_LOSS_TO_END = 2;

    private boolean overloaded;
    private long windowStartNanos;
    private long lost;
    private long admitted;

    OverloadDetector(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    boolean isOverloaded() {
        return overloaded;
    }

    void noteAdmitted() {
        admitted++;
    }

    /** Counts requests that were refused, or that their clients gave up before their turn. */
    void noteLost(int count, long nowNanos) {
        lost += count;
        if (!overloaded && lost >= LOSSES_TO_BEGIN) {
            overloaded = true;
            beginWindow(nowNanos);
        }
    }

    void noteEmptyQueue() {
        overloaded = false;
        lost = 0;
    }

    /** To be called a few times a second. */
    void review(long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW.toNanos()) {
            overloaded &= admitted <= ADMITTED_PER_LOSS_TO_END * lost;
            beginWindow(nowNanos);
        }
    }

    private void beginWindow(long nowNanos) {
        windowStartNanos = nowNanos;
        lost = 0;
        admitted = 0;
    }
}
