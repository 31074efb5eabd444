package dev.ledgerline.core.tenure;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A check of the store that counts for a moment from when it began. It is repeated only while it is asked for. Thread-safe. */
public final class RecentCheck {
    static final Duration LASTS = Duration.ofMillis(750);

    /** By then no process counts a check that has begun, even if its clock is a quarter slower. */
    static final Duration OUTLASTED_AFTER = Duration.ofSeconds(1);

    private static final Duration APART = Duration.ofMillis(250);
    private static final int MOST_UNDER_WAY = 3;

    private final Platform platform;

    // Guarded by this.
    private long timesForgotten;
    private @Nullable Long passedNanos;
    private long renewedNanos;
    private int underWay;

    /** Must be taken before the check's first request is sent. */
    public record Start(long nanos, long timesForgotten) {}

    public RecentCheck(Platform platform) {
        this.platform = platform;
        this.renewedNanos = platform.nanoTime() - APART.toNanos();
    }

    public synchronized boolean holds() {
        return passedNanos != null && platform.nanoTime() - passedNanos < LASTS.toNanos();
    }

    public synchronized Start start() {
        return new Start(platform.nanoTime(), timesForgotten);
    }

    public synchronized void end(Start start, boolean hasPassed) {
        if (!hasPassed) {
            forget();
        } else if (start.timesForgotten == timesForgotten && (passedNanos == null || start.nanos - passedNanos > 0)) {
            passedNanos = start.nanos;
        }
    }

    /** No check that has begun counts any more. */
    synchronized void forget() {
        timesForgotten++;
        passedNanos = null;
    }

    /** Runs {@code check} on another thread, unless one has just begun. */
    public void renewIfDue(BooleanSupplier check) {
        if (takeTurn()) {
            platform.start(() -> renew(check));
        }
    }

    private synchronized boolean takeTurn() {
        long nowNanos = platform.nanoTime();
        boolean isDue = underWay < MOST_UNDER_WAY
                && nowNanos - renewedNanos >= APART.toNanos()
                && (passedNanos == null || nowNanos - passedNanos >= APART.toNanos());
        if (isDue) {
            renewedNanos = nowNanos;
            underWay++;
        }
        return isDue;
    }

    private void renew(BooleanSupplier check) {
        Start start = start();
        try {
            end(start, check.getAsBoolean());
        } catch (LedgerlineException e) {
            // The last one runs out, and reads then ask the store themselves.
        } finally {
            synchronized (this) {
                underWay--;
            }
        }
    }
}
