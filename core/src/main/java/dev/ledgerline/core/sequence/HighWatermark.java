package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** Keeps a slot that was found in the store from being served before its sequencer knows of it. Thread-safe. */
final class HighWatermark {
    /** A sequencer that has more to write confirms a slot with its next, well within this. */
    private static final Duration QUIET = Duration.ofMillis(200);

    private static final Duration LOOKS_APART = Duration.ofMillis(20);

    private final Log log;
    private final Platform platform;
    private final Marker marker;
    private final Leadership leadership;
    private final LongSupplier lastSlot;
    private final ToLongFunction<TableState> sequencersWord;

    /** A command that reads the store itself may have no right to delete, and answers no coordinator's clients. */
    private volatile boolean isCoordinator = true;

    /**
     * @param lastSlot the last that this process has confirmed or may have served
     * @param sequencersWord the sequencer's last slot, or -1
     */
    HighWatermark(
            Log log,
            Platform platform,
            Marker marker,
            Leadership leadership,
            LongSupplier lastSlot,
            ToLongFunction<TableState> sequencersWord) {
        this.log = log;
        this.platform = platform;
        this.marker = marker;
        this.leadership = leadership;
        this.lastSlot = lastSlot;
        this.sequencersWord = sequencersWord;
    }

    void serveNoClients() {
        isCoordinator = false;
    }

    /** Whether no read that takes the sequencer's word can fall behind {@code found}, as far as that is plain to see. */
    boolean isServable(TableState found) {
        if (!marker.isInForce(found.sequencer()) || found.slot() <= lastSlot.getAsLong() || leadership.leads(found)) {
            return true;
        }
        // Before a term's first write, all that there is to serve came from terms whose markers are gone.
        Slot last = log.read(found.slot());
        return last != null && (last.isFence() || !found.isSequencedBy(last.term()));
    }

    /**
     * Waits until the sequencer is known to have confirmed the last slot of {@code found}, or else ends its word. One that
     * answers is waited for, since it stops doing so once a slot has been in flight for {@link Sequencer#WORD_LASTS}.
     */
    void makeServable(TableState found) {
        List<Long> later = List.of();
        long quietSinceNanos = platform.nanoTime();
        for (int unanswered = 0; !isServable(found); ) {
            long word = sequencersWord.applyAsLong(found);
            if (word >= found.slot()) {
                return;
            }
            unanswered = word < 0 ? unanswered + 1 : 0;
            List<Long> listed = log.list(found.slot() + 1, 2 * Log.MAX_IN_FLIGHT);
            Slot newest = listed.isEmpty() ? null : log.read(listed.get(listed.size() - 1));
            if (newest != null && !newest.isStray() && newest.lastConfirmed() >= found.slot()) {
                // If another term wrote it, the marker is gone.
                return;
            } else if (!listed.equals(later)) {
                later = listed;
                quietSinceNanos = platform.nanoTime();
            } else if (unanswered > 1
                    && (platform.nanoTime() - quietSinceNanos >= QUIET.toNanos() || isLongIdle(found))) {
                revokeToServe(found);
                return;
            }
            platform.sleep(LOOKS_APART);
        }
    }

    private void revokeToServe(TableState found) {
        try {
            marker.revoke(found.sequencer());
        } catch (StoreException e) {
            if (isCoordinator || !e.isDenied()) {
                throw e;
            }
            // By then the sequencer has confirmed the slot, or gives no word. The rest allows for clocks' rates.
            platform.sleep(Sequencer.WORD_LASTS.plus(QUIET));
        }
    }

    private boolean isLongIdle(TableState found) {
        return platform.nowMillis() - found.timeMillis() > 10 * QUIET.toMillis();
    }
}
