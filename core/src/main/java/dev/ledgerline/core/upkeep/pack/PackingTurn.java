package dev.ledgerline.core.upkeep.pack;

import dev.ledgerline.api.Lease;
import dev.ledgerline.api.TurnInfo;
import dev.ledgerline.core.log.state.TableState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets packing finish on a table that always has a merge open. During a turn, new holds wait, and so new merges do.
 * Those that are under way run out, the packer commits, and the others then plan its files. Afterwards writers have the
 * table for as long as they waited. Only progress rests on this, so it lives in the sequencer's memory. Thread-safe.
 */
public final class PackingTurn {
    /** More packers may share a turn until a writer has waited for so long. */
    private static final Duration OPEN_TO_OTHERS = Duration.ofSeconds(2);

    /** Enough for all who waited to ask again. */
    private static final Duration SHORTEST_REST = Duration.ofSeconds(1);

    private static final int MOST_PACKERS = 1024;

    private final LongSupplier clock;

    // Guarded by this.
    private final Map<String, Long> askedNanos = new HashMap<>();
    private final Map<String, Long> heldSinceNanos = new HashMap<>();
    private @Nullable Long waitingSinceNanos;
    private long restUntilNanos;

    public PackingTurn(LongSupplier clock) {
        this.clock = clock;
        this.restUntilNanos = clock.getAsLong();
    }

    /** Returns whether that packer has a turn now. */
    public synchronized boolean take(String packer) {
        expire();
        boolean isGranted = askedNanos.containsKey(packer)
                || (clock.getAsLong() - restUntilNanos >= 0
                        && waitedNanos() < OPEN_TO_OTHERS.toNanos()
                        && askedNanos.size() < MOST_PACKERS);
        if (isGranted) {
            askedNanos.put(packer, clock.getAsLong());
        }
        return isGranted;
    }

    public synchronized void end(String packer) {
        askedNanos.remove(packer);
        expire();
    }

    /** Whether a new hold may begin. Beside a long one, waiting would gain packing nothing. */
    public synchronized boolean admitsHold(TableState state) {
        expire();
        if (hasLongHold(state) || askedNanos.isEmpty()) {
            waitingSinceNanos = null;
            return true;
        }
        if (waitingSinceNanos == null) {
            waitingSinceNanos = clock.getAsLong();
        }
        return false;
    }

    synchronized boolean hasLongHold(TableState state) {
        long nowNanos = clock.getAsLong();
        List<String> holds = state.upkeep().holds();
        heldSinceNanos.keySet().retainAll(holds);
        holds.forEach(id -> heldSinceNanos.putIfAbsent(id, nowNanos));
        return heldSinceNanos.values().stream().anyMatch(since -> nowNanos - since > TurnInfo.PATIENCE.toNanos());
    }

    private void expire() {
        long nowNanos = clock.getAsLong();
        long waited = waitedNanos();
        askedNanos
                .values()
                .removeIf(asked ->
                        nowNanos - asked > Lease.DURATION.toNanos() || waited >= TurnInfo.LONGEST_WAIT.toNanos());
        if (askedNanos.isEmpty() && waitingSinceNanos != null) {
            restUntilNanos =
                    nowNanos + Math.max(SHORTEST_REST.toNanos(), Math.min(waited, TurnInfo.LONGEST_WAIT.toNanos()));
            waitingSinceNanos = null;
        }
    }

    private long waitedNanos() {
        return waitingSinceNanos == null ? 0 : clock.getAsLong() - waitingSinceNanos;
    }
}
