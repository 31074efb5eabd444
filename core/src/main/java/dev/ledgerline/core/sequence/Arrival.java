package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.replay.RootName;
import dev.ledgerline.core.replay.StoreDates;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.Store;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Keeps a log that is still being copied into the store from passing for whole. A log that was written in place has no
 * version that is older than its slot 0, so a copy is known by that date. Thread-safe.
 */
final class Arrival {
    /** How long a copy must have stood still to be served, or taken over for a write. */
    private static final Duration QUIET = Duration.ofSeconds(1);

    /** The same once it has been seen to grow, which no folder does that was whole when it got its name. */
    private static final Duration QUIET_AFTER_GROWTH = Duration.ofSeconds(10);

    /** The same for a takeover that nobody waits for. It has an end, since cleanup needs a sequencer. */
    private static final Duration QUIET_FOR_UPKEEP = Duration.ofDays(1);

    /** A version that is seen this soon after its date was committed here. */
    private static final Duration FRESH = Duration.ofSeconds(10);

    /** A date that lies further in the future tells nothing. */
    private static final Duration SKEW = Duration.ofMinutes(1);

    private final Store store;
    private final Log log;
    private final Platform platform;
    private volatile boolean isLive;

    // Guarded by this.
    private long seenSlot = -1;
    private long seenMillis;
    private long beganMillis;
    private long grewMillis;
    private long refusedUntilNanos;

    /** The slot of a root that came before its log, and the last slot that has been seen to come since. */
    private long awaitedSlot = -1;

    private long copiedSlot = -1;

    Arrival(Storage storage, Log log) {
        this.store = storage.store();
        this.log = log;
        this.platform = storage.platform();
        this.refusedUntilNanos = platform.nanoTime();
    }

    /** What {@code reading} finds after {@code known}, once that can pass for the end of the log. */
    TableState settled(TableState known, Supplier<TableState> reading) {
        TableState end = reading.get();
        if (isLive || end.identity() == null) {
            return end;
        }
        followLogToRoot();
        if (known.identity() == null) {
            long waitMillis = meet(end);
            if (waitMillis > 0 && !isGrowing(end)) {
                platform.sleep(Duration.ofMillis(waitMillis));
                end = reading.get();
            }
        }
        if (isGrowing(end)) {
            throw new BeingCopiedException();
        }
        return end;
    }

    /** Whether the log is a copy that has had no commit here, so that more of it may be yet to come. */
    synchronized boolean mayBeUnfinished(TableState state) {
        see(state);
        return !isLive && seenSlot >= 0 && platform.nowMillis() - grewMillis < QUIET_FOR_UPKEEP.toMillis();
    }

    /** Judges the first state of the table. Returns how many milliseconds it has yet to stand still. */
    private long meet(TableState end) {
        long nowMillis = platform.nowMillis();
        long firstMillis = log.origin().arrivedMillis().orElse(nowMillis);
        long began = Math.min(firstMillis, nowMillis);
        boolean looksCopied = predates(end, began) && firstMillis - nowMillis < SKEW.toMillis();
        long lastMillis = looksCopied ? arrivalOf(Log.nameOf(end.slot())) : -1;
        // Tools copy in name order, which brings the roots first. Cleanup never takes the slot of a root that it keeps.
        boolean lacksSlot = looksCopied && lastMillis < 0;
        long lastCopied = lacksSlot ? log.lastStored(0) : end.slot();
        if (lacksSlot) {
            lastMillis = arrivalOf(lastCopied < 0 ? RootName.of(end).objectName() : Log.nameOf(lastCopied));
        }
        synchronized (this) {
            if (seenSlot < 0) {
                isLive = lastMillis < 0;
                seenSlot = end.slot();
                seenMillis = end.timeMillis();
                beganMillis = began;
                grewMillis = Math.min(lastMillis, nowMillis);
                awaitedSlot = end.slot();
                copiedSlot = lastCopied;
                if (lacksSlot) {
                    refuseFor(QUIET_AFTER_GROWTH.minusMillis(nowMillis - grewMillis));
                }
            }
        }
        long quietAtMillis = lastMillis + QUIET.toMillis() + (store.isRemote() ? StoreDates.RESOLUTION_MILLIS : 0);
        return isLive ? 0 : Math.min(QUIET.toMillis(), quietAtMillis - nowMillis);
    }

    private long arrivalOf(String name) {
        return store.arrivedMillis(name).orElse(-1);
    }

    /** Until the log reaches the root, every reading ends at that, so only a listing shows the copy grow. */
    private void followLogToRoot() {
        long first;
        synchronized (this) {
            if (copiedSlot >= awaitedSlot) {
                return;
            }
            first = copiedSlot + 1;
        }
        long last = log.lastStored(first);
        synchronized (this) {
            if (last > copiedSlot) {
                copiedSlot = last;
                grewMillis = platform.nowMillis();
                refuseFor(QUIET_AFTER_GROWTH);
            }
        }
    }

    private synchronized void refuseFor(Duration period) {
        refusedUntilNanos = platform.nanoTime() + (period.isNegative() ? 0 : period.toNanos());
    }

    private synchronized boolean isGrowing(TableState end) {
        see(end);
        return !isLive && platform.nanoTime() - refusedUntilNanos < 0;
    }

    /** Slots that make no version show nothing, since another coordinator's takeover writes those too. */
    private synchronized void see(TableState state) {
        if (isLive || seenSlot < 0 || state.slot() <= seenSlot || state.timeMillis() == seenMillis) {
            return;
        }
        seenSlot = state.slot();
        seenMillis = state.timeMillis();
        grewMillis = platform.nowMillis();
        if (predates(state, beganMillis)) {
            refuseFor(QUIET_AFTER_GROWTH);
        } else {
            isLive = grewMillis - seenMillis < FRESH.toMillis();
        }
    }

    private static boolean predates(TableState state, long millis) {
        return state.timeMillis() + StoreDates.RESOLUTION_MILLIS < millis;
    }
}
