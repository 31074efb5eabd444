package dev.ledgerline.core.store;

import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Tells the time for retention from two clocks, this machine's and the store's. A period begins at the later of their
 * times and must be over by the earlier, so one wrong clock can only lengthen it. Thread-safe.
 *
 * <p>The store is asked every few minutes, on the caller's thread. Monotonic time carries its answer on in between.
 */
public final class RetentionClock {
    private static final Duration READ_EVERY = Duration.ofMinutes(10);

    /** S3 tells whole seconds. Without this allowance, a correct clock would be set back. */
    private static final long RESOLUTION_MILLIS = 1000;

    private final Store store;
    private final Platform platform;
    private final AtomicReference<@Nullable Reading> last = new AtomicReference<>();

    /** The store's time at {@code nanos}, or none if it does not tell. */
    private record Reading(OptionalLong millis, long nanos) {
        Reading carriedTo(long laterNanos) {
            return millis.isEmpty()
                    ? new Reading(millis, laterNanos)
                    : new Reading(OptionalLong.of(millis.getAsLong() + (laterNanos - nanos) / 1_000_000), laterNanos);
        }
    }

    public RetentionClock(Store store, Platform platform) {
        this.store = store;
        this.platform = platform;
    }

    /** The time at which a period that begins now has begun by both clocks. */
    public long latestMillis() {
        long storeMillis = storeMillis().orElse(Long.MIN_VALUE);
        return Math.max(platform.nowMillis(), storeMillis);
    }

    /** The time that both clocks have reached, by which to judge whether a period is over. */
    public long earliestMillis() {
        OptionalLong storeMillis = storeMillis();
        long ownMillis = platform.nowMillis();
        return storeMillis.isEmpty() ? ownMillis : Math.min(ownMillis, storeMillis.getAsLong() + RESOLUTION_MILLIS);
    }

    private OptionalLong storeMillis() {
        Reading known = last.get();
        if (known == null) {
            return read().millis();
        }
        Reading now = known.carriedTo(platform.nanoTime());
        // One thread asks, and the others go on with the old answer.
        if (now.nanos() - known.nanos() > READ_EVERY.toNanos() && last.compareAndSet(known, now)) {
            try {
                return read().millis();
            } catch (StoreException unanswered) {
                return now.millis();
            }
        }
        return now.millis();
    }

    private Reading read() {
        Reading reading = new Reading(store.clockMillis(""), platform.nanoTime());
        last.set(reading);
        return reading;
    }
}
