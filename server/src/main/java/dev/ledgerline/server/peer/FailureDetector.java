package dev.ledgerline.server.peer;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Weighs a peer's silence against those from which it has lately come back. So a steady peer is missed quickly, and one
 * that is new, or pauses for its collector, gets up to a second. Thread-safe.
 */
final class FailureDetector {
    private static final double LEAST_PATIENCE_NANOS = Duration.ofMillis(300).toNanos();
    private static final double MOST_PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final double FAILOVER_NANOS = Duration.ofSeconds(3).toNanos();
    private static final double HALF_LIFE_NANOS = Duration.ofSeconds(15).toNanos();
    private static final int TIMES_LONGEST_SILENCE = 2;

    private final LongSupplier clock;
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();

    FailureDetector(LongSupplier clock) {
        this.clock = clock;
    }

    Peer of(String address) {
        return peers.computeIfAbsent(address, unused -> new Peer());
    }

    /** Whether some peer fell silent so lately that its tables may be changing hands. */
    boolean hasJustMissedAny() {
        return peers.values().stream()
                .map(Peer::silenceNanos)
                .anyMatch(nanos -> nanos >= LEAST_PATIENCE_NANOS && nanos < FAILOVER_NANOS);
    }

    final class Peer {
        private @Nullable Long heardNanos;
        private @Nullable Long silentSinceNanos;
        private boolean refuses;
        private double earnedNanos = MOST_PATIENCE_NANOS;
        private long earnedAtNanos = clock.getAsLong();

        /** For a question that a living peer answers from memory. */
        synchronized void asked() {
            if (silentSinceNanos == null) {
                silentSinceNanos = clock.getAsLong();
            }
        }

        /** For any reply. */
        synchronized void heard() {
            double earned = Math.min(MOST_PATIENCE_NANOS, TIMES_LONGEST_SILENCE * silenceNanos());
            if (earned > patienceNanos()) {
                earnedNanos = earned;
                earnedAtNanos = clock.getAsLong();
            }
            silentSinceNanos = null;
            heardNanos = clock.getAsLong();
            refuses = false;
        }

        synchronized boolean wasJustHeard() {
            return heardNanos != null && clock.getAsLong() - heardNanos < LEAST_PATIENCE_NANOS;
        }

        /** Whether it has had all the time that any peer gets. */
        synchronized boolean isLongSilent() {
            return silenceNanos() >= MOST_PATIENCE_NANOS;
        }

        synchronized void refusedConnection() {
            refuses = true;
        }

        /** See {@link dev.ledgerline.core.cluster.Peers#suspicion}. */
        synchronized double suspicion() {
            return refuses ? 1 : silenceNanos() / patienceNanos();
        }

        private double silenceNanos() {
            return silentSinceNanos == null ? 0 : (double) (clock.getAsLong() - silentSinceNanos);
        }

        private double patienceNanos() {
            return Math.max(
                    LEAST_PATIENCE_NANOS,
                    earnedNanos * Math.pow(0.5, (clock.getAsLong() - earnedAtNanos) / HALF_LIFE_NANOS));
        }
    }
}
