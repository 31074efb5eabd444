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

    /** A caller that has tried for so long would have waited its turn. */
    static final Duration PATIENT_AFTER = Duration.ofMillis(2500);

    private boolean overloaded;
    private long windowStartNanos;
    private long lost;
    private long admitted;
    private long patient;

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

    /** Counts a repeat whose caller has been trying for so long. */
    void noteRepeat(Duration waited) {
        patient += waited.compareTo(PATIENT_AFTER) >= 0 ? 1 : 0;
    }

    /** Whether most of those who were lost have come back, and so the refusals have only made them wait longer. */
    private boolean wasNeedless() {
        return overloaded && patient >= LOSSES_TO_BEGIN && 2 * patient >= lost;
    }

    void noteEmptyQueue() {
        overloaded = false;
        lost = 0;
    }

    /** To be called a few times a second. Returns whether an overload has just ended because its clients are patient. */
    boolean review(long nowNanos) {
        if (nowNanos - windowStartNanos < WINDOW.toNanos()) {
            return false;
        }
        boolean wasNeedless = wasNeedless();
        overloaded &= !wasNeedless && admitted <= ADMITTED_PER_LOSS_TO_END * lost;
        beginWindow(nowNanos);
        return wasNeedless;
    }

    private void beginWindow(long nowNanos) {
        windowStartNanos = nowNanos;
        lost = 0;
        admitted = 0;
        patient = 0;
    }
}
