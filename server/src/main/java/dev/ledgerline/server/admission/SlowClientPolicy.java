package dev.ledgerline.server.admission;

import java.time.Duration;
import java.util.Collection;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rule for slow clients: they keep what they hold only for as long as nobody else needs it. */
final class SlowClientPolicy {
    /** Longer than a few lost packets or a client's garbage collection take. */
    static final Duration GRACE = Duration.ofSeconds(2);

    private SlowClientPolicy() {}

    /** The holder that has waited longest for its client, if any is past the grace period. */
    static <T> @Nullable T worst(Collection<T> holders, Function<T, Evictable> holderOf) {
        T worst = null;
        long worstNanos = GRACE.toNanos();
        for (T holder : holders) {
            long nanos = holderOf.apply(holder).stalledNanos();
            if (nanos > worstNanos) {
                worst = holder;
                worstNanos = nanos;
            }
        }
        return worst;
    }
}
