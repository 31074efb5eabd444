package dev.ledgerline.server.peer;

import dev.ledgerline.core.cluster.Health;
import java.io.EOFException;
import java.net.SocketException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * All that this process knows of each peer's life, from replies of any kind and from pings, which all tables and threads
 * share. A silence is weighed against those from which peers have lately come back. So a steady peer is missed quickly,
 * and one that is new, or pauses for its collector, gets up to a second. Thread-safe.
 */
final class FailureDetector {
    /** For how long a ping's answer holds, and how long a peer's last chance lasts. */
    static final Duration INTERVAL = Duration.ofMillis(250);

    /** Longer than a collection or one lost packet, and short enough for a takeover within three seconds. */
    static final Duration SILENCE = Duration.ofSeconds(1);

    private static final double LEAST_PATIENCE_NANOS = Duration.ofMillis(300).toNanos();
    private static final double MOST_PATIENCE_NANOS = SILENCE.toNanos();
    private static final double FAILOVER_NANOS = Duration.ofSeconds(3).toNanos();
    private static final double HALF_LIFE_NANOS = Duration.ofSeconds(15).toNanos();
    private static final int TIMES_LONGEST_SILENCE = 2;

    private final LongSupplier clock;
    private final Pinger pinger;
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();

    /** Earned by any peer's pause. Whoever inherits its load will pause as it did. */
    private final Patience common;

    interface Pinger {
        /** Fails if no reply comes, and with a {@link TimeoutException} if that took all the patience. */
        CompletableFuture<Answer> ping(String address, Duration patience);
    }

    /** @param pulse null unless the process is sound, and has said so itself */
    record Answer(Health process, @Nullable Pulse pulse) {
        static final Answer NONE = new Answer(Health.SILENT, null);

        Health healthFor(String table) {
            return pulse == null || pulse.canSequence(table) ? process : Health.STUCK;
        }
    }

    private record Ping(long sentNanos, CompletableFuture<Answer> answered) {}

    FailureDetector(LongSupplier clock, Pinger pinger) {
        this.clock = clock;
        this.pinger = pinger;
        this.common = new Patience(0);
    }

    Peer of(String address) {
        return peers.computeIfAbsent(address, Peer::new);
    }

    /** Whether some peer fell silent so lately that its tables may be changing hands. */
    boolean hasJustMissedAny() {
        return peers.values().stream()
                .map(Peer::silenceNanos)
                .anyMatch(nanos -> nanos >= LEAST_PATIENCE_NANOS && nanos < FAILOVER_NANOS);
    }

    private final class Patience {
        private double earnedNanos;
        private long earnedAtNanos = clock.getAsLong();

        Patience(double earnedNanos) {
            this.earnedNanos = earnedNanos;
        }

        synchronized void survived(double silenceNanos) {
            double earned = Math.min(MOST_PATIENCE_NANOS, TIMES_LONGEST_SILENCE * silenceNanos);
            if (earned > nanos()) {
                earnedNanos = earned;
                earnedAtNanos = clock.getAsLong();
            }
        }

        synchronized double nanos() {
            return Math.max(
                    LEAST_PATIENCE_NANOS,
                    earnedNanos * Math.pow(0.5, (clock.getAsLong() - earnedAtNanos) / HALF_LIFE_NANOS));
        }
    }

    final class Peer {
        private final String address;
        private final Patience patience = new Patience(MOST_PATIENCE_NANOS);
        private final Map<Duration, Ping> pings = new HashMap<>();
        private @Nullable Long heardNanos;
        private @Nullable Long silentSinceNanos;
        private @Nullable Long missedPingNanos;
        private boolean hasHungUp;

        private Peer(String address) {
            this.address = address;
        }

        /** For a question that a living peer answers from memory. */
        synchronized void asked() {
            if (silentSinceNanos == null) {
                silentSinceNanos = clock.getAsLong();
            }
        }

        /** For any reply. */
        synchronized void heard() {
            double silenceNanos = silenceNanos();
            patience.survived(silenceNanos);
            if (silenceNanos < MOST_PATIENCE_NANOS) {
                common.survived(silenceNanos);
            }
            silentSinceNanos = null;
            heardNanos = clock.getAsLong();
            hasHungUp = false;
        }

        /** For any request. A process that dies breaks its connections before it can refuse a new one. */
        synchronized void failed(Throwable cause) {
            hasHungUp |= cause instanceof SocketException || cause instanceof EOFException;
        }

        /** Completes within {@link #SILENCE}, and never exceptionally. */
        CompletableFuture<Answer> ping() {
            return ping(SILENCE);
        }

        /** The same within {@link #INTERVAL}. */
        CompletableFuture<Answer> lastChance() {
            return ping(INTERVAL);
        }

        /** See {@link dev.ledgerline.core.cluster.Peers#suspicion}. */
        synchronized double suspicion() {
            return hasHungUp ? 1 : silenceNanos() / Math.max(patience.nanos(), common.nanos());
        }

        synchronized boolean wasJustHeard() {
            return isAfter(heardNanos, clock.getAsLong() - (long) LEAST_PATIENCE_NANOS);
        }

        /** Whether it has had all the time that any peer gets. */
        synchronized boolean isLongSilent() {
            return silenceNanos() >= MOST_PATIENCE_NANOS;
        }

        synchronized boolean hasMissedPingSince(long nanos) {
            return isAfter(missedPingNanos, nanos);
        }

        /** Whether it has missed a ping since {@code nanos}, and nothing at all has been heard after that. */
        synchronized boolean isSilentSince(long nanos) {
            Long missed = missedPingNanos;
            return missed != null && isAfter(missed, nanos) && !isAfter(heardNanos, missed);
        }

        private synchronized double silenceNanos() {
            return silentSinceNanos == null ? 0 : (double) (clock.getAsLong() - silentSinceNanos);
        }

        private CompletableFuture<Answer> ping(Duration limit) {
            synchronized (pings) {
                Ping ping = pings.get(limit);
                if (ping == null || isStale(ping)) {
                    ping = new Ping(
                            clock.getAsLong(),
                            pinger.ping(address, limit).handle((answer, failure) -> judge(answer, failure, limit)));
                    pings.put(limit, ping);
                }
                return ping.answered();
            }
        }

        private boolean isStale(Ping ping) {
            return ping.answered().isDone()
                    && (ping.answered().join().process() == Health.SILENT
                            || clock.getAsLong() - ping.sentNanos() > INTERVAL.toNanos());
        }

        /** A peer that keeps giving other replies is only slow if it leaves a ping waiting. */
        private synchronized Answer judge(@Nullable Answer reply, @Nullable Throwable failure, Duration limit) {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            if (reply != null) {
                heard();
            } else if (cause != null) {
                failed(cause);
            }
            boolean isOnlySlow =
                    cause instanceof TimeoutException && isAfter(heardNanos, clock.getAsLong() - limit.toNanos() / 2);
            Answer answer = reply != null ? reply : isOnlySlow ? new Answer(Health.SOUND, null) : Answer.NONE;
            if (answer.process() == Health.SILENT && limit.equals(SILENCE)) {
                missedPingNanos = clock.getAsLong();
            }
            return answer;
        }
    }

    private static boolean isAfter(@Nullable Long nanos, long other) {
        return nanos != null && nanos - other > 0;
    }
}
