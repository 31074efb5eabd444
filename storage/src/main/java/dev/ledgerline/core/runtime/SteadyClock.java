package dev.ledgerline.core.runtime;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time of day, without the steps that the machine's clock has made since this was made. A step cannot be told from
 * time that has passed by the clock itself, only by a count that nobody sets. Thread-safe.
 */
public final class SteadyClock {
    private static final Logger LOG = LoggerFactory.getLogger(SteadyClock.class);

    /** Steps are followed as long as they add up to no more than this. */
    private static final long TOLERANCE_MILLIS = 500;

    private final Platform platform;

    // Guarded by this.
    /** The time at which {@link #upMillis} was 0. */
    private long epochMillis;

    private long suspendedMillis;
    private long stepMillis;

    public SteadyClock(Platform platform) {
        this.platform = platform;
        adoptStep();
    }

    public long nowMillis() {
        return read().steadyMillis();
    }

    /**
     * One moment by three clocks.
     *
     * @param machineMillis what the machine's clock shows
     * @param upMillis monotonic time, which goes on during a suspension
     */
    public record Reading(long steadyMillis, long machineMillis, long upMillis) {}

    public synchronized Reading read() {
        long machineMillis = platform.nowMillis();
        if (Math.abs(machineMillis - countedMillis() - stepMillis) > TOLERANCE_MILLIS) {
            // The machine may have slept, or this thread have stood still between the two clocks.
            suspendedMillis = platform.suspendedMillis();
            machineMillis = platform.nowMillis();
            noteStep(machineMillis - countedMillis());
        }
        return new Reading(stepMillis == 0 ? machineMillis : countedMillis(), machineMillis, upMillis());
    }

    /** Takes what the machine's clock shows now for the right time. */
    public synchronized void adoptStep() {
        suspendedMillis = platform.suspendedMillis();
        epochMillis = platform.nowMillis() - upMillis();
        stepMillis = 0;
    }

    private long countedMillis() {
        return epochMillis + upMillis();
    }

    private long upMillis() {
        return platform.nanoTime() / 1_000_000 + suspendedMillis;
    }

    private void noteStep(long millis) {
        boolean isStepped = Math.abs(millis) > TOLERANCE_MILLIS;
        if (isStepped && Math.abs(millis - stepMillis) > TOLERANCE_MILLIS) {
            LOG.warn(
                    "This machine's clock has been set {} by {} s. Commits are dated, and retention is measured, as if"
                            + " it had not. If the new time is the right one, restart this process.",
                    millis > 0 ? "ahead" : "back",
                    Math.abs(millis) / 1000.0);
        }
        stepMillis = isStepped ? millis : 0;
    }
}
