package dev.ledgerline.core.io;

import dev.ledgerline.core.runtime.Platform;

/**
 * How many calls may be sent twice: a share of those that were answered, and a few each second in which
 * any is. A store or member that stops answering earns none, so hedges cannot feed an overload. Thread-safe.
 */
public final class HedgeBudget {
    static final double PER_ANSWER = 0.05;

    static final int MOST_SAVED = 40;

    private static final double LONGEST_PAID_GAP_SECONDS = 0.25;

    private final Platform platform;
    private final int perSecond;
    private double saved = MOST_SAVED;
    private long answeredNanos;

    public HedgeBudget(Platform platform, int perSecond) {
        this.perSecond = perSecond;
        this.platform = platform;
        this.answeredNanos = platform.nanoTime();
    }

    public synchronized void earn() {
        long now = platform.nanoTime();
        double seconds = Math.min(LONGEST_PAID_GAP_SECONDS, (now - answeredNanos) / 1e9);
        answeredNanos = now;
        saved = Math.min(MOST_SAVED, saved + PER_ANSWER + seconds * perSecond);
    }

    /** For a copy that is sent before its call is late. It leaves half of the savings to those that are. */
    public synchronized boolean trySpendSpare() {
        return saved > MOST_SAVED / 2.0 && trySpend();
    }

    public synchronized boolean trySpend() {
        boolean affordable = saved >= 1;
        saved -= affordable ? 1 : 0;
        return affordable;
    }
}
