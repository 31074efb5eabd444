package dev.ledgerline.core.sort;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.memory.Sizes;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One sort's claim on the budget. Not thread-safe.
 *
 * <p>A small sort holds just what it uses. A larger one waits its turn for a working set that is enough to finish with,
 * and is let in only while two thirds of the commit share would stay free. Until its first spill it may double into
 * half of that room, because a few sorts that fit in memory cost less than many that spill. The other half stays free,
 * so sorts can never hold all that their run writers need. Any further growth is only into memory that nobody wants.
 *
 * <p>A sort that waits holds nothing, so two can never wait for each other.
 */
final class SortMemory implements AutoCloseable {
    private static final String WHAT = "sorting a commit";
    private static final long LARGEST_BYTES = 256L << 20;
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);
    private static final Duration PAUSE = Duration.ofMillis(5);
    private static final Duration LONG_PAUSE = Duration.ofSeconds(1);

    private final MemoryBudget budget;
    private final Platform platform;
    private final long shareBytes;
    private final long baseBytes;
    private @Nullable Reservation reservation;
    private long heldBytes;
    private boolean spilled;
    private long workedNanos;
    private boolean wasIdle;

    /** Takes {@code baseBytes}, which even a few rows need, into account: in a wide table they are megabytes. */
    SortMemory(MemoryBudget budget, Platform platform, long baseBytes) {
        this.budget = budget;
        this.platform = platform;
        this.workedNanos = platform.nanoTime();
        this.shareBytes = budget.shareBytes(Use.COMMIT);
        this.baseBytes = Math.min(baseBytes, shareBytes / 4);
    }

    long workingSetBytes() {
        return baseBytes + Math.min(shareBytes, LARGEST_BYTES) / 4;
    }

    /** What a sort that cannot do without {@code leastBytes} needs so that its spilled runs are worth merging. */
    long withRoomForRuns(long leastBytes) {
        long roomyBytes = Math.max(workingSetBytes(), leastBytes + Math.min(shareBytes, LARGEST_BYTES) / 8);
        return Math.max(leastBytes, Math.min(roomyBytes, shareBytes));
    }

    boolean hasWorkingSet() {
        return heldBytes >= workingSetBytes();
    }

    /** Gives back all that is held, which the caller must have let go of, and waits for at least this much. */
    void await(long bytes) {
        close();
        long limit = budget.limitBytes(Use.COMMIT);
        if (bytes > limit) {
            throw LedgerlineException.tooLarge("Reading these actions needs " + Sizes.describe(bytes)
                    + " of memory, but a commit can have " + Sizes.describe(limit)
                    + ". Nothing was written. Shorten the lines or raise --memory.");
        }
        long startNanos = platform.nanoTime();
        while (!tryRequire(bytes)) {
            long waitedNanos = platform.nanoTime() - startNanos;
            if (waitedNanos >= LONG_PAUSE.toNanos()) {
                budget.noteStarved(Use.COMMIT);
            }
            if (waitedNanos >= LONGEST_WAIT.toNanos()) {
                throw LedgerlineException.busy(
                        "Other commits hold the memory for sorting. Nothing was written. Try again, or raise --memory.");
            }
            platform.sleep(PAUSE);
        }
    }

    /** Holds at least this much, which the sort cannot do without, if it is free now. */
    boolean tryRequire(long bytes) {
        if (bytes <= heldBytes) {
            return true;
        }
        if (bytes <= baseBytes + shareBytes / 32) {
            return tryResize(bytes, 0);
        }
        long wanted = Math.max(bytes, workingSetBytes());
        long spareBytes = hasWorkingSet() ? shareBytes / 3 : shareBytes * 2 / 3;
        return tryResize(wanted, Math.max(0, Math.min(spareBytes, (budget.limitBytes(Use.COMMIT) - wanted) / 2)));
    }

    /** Like {@link #tryRequire} within the working set. Past it, takes only memory that is to spare. */
    boolean tryHold(long bytes) {
        if (bytes <= Math.max(heldBytes, workingSetBytes())) {
            return tryRequire(bytes);
        }
        boolean maySaveSpilling = !spilled && bytes <= 2 * workingSetBytes();
        return tryRequire(workingSetBytes())
                && bytes <= LARGEST_BYTES
                && tryResize(bytes, maySaveSpilling ? shareBytes / 3 : shareBytes);
    }

    /** Gives back all but the working set, so that sorts which are waiting get their turn. */
    void keep(long stillNeededBytes) {
        tryResize(Math.min(heldBytes, Math.max(stillNeededBytes, workingSetBytes())), 0);
    }

    /** More text has come. */
    void noteText() {
        wasIdle = platform.nanoTime() - workedNanos >= LONG_PAUSE.toNanos();
    }

    /** After a piece of text: whether that was long in coming, while another sort has long been waiting for memory. */
    boolean shouldGiveWay() {
        workedNanos = platform.nanoTime();
        return wasIdle && hasWorkingSet() && budget.isStarved(Use.COMMIT);
    }

    void noteSpill() {
        spilled = true;
    }

    @Override
    public void close() {
        if (reservation != null) {
            reservation.close();
            reservation = null;
        }
        heldBytes = 0;
    }

    /** Asking for the spare bytes too, and giving them back, is the one way to learn that they are free. */
    private boolean tryResize(long bytes, long spareBytes) {
        if (reservation == null) {
            reservation = budget.tryReserve(Use.COMMIT, WHAT, 0);
        }
        if (reservation == null || !reservation.tryResize(bytes + spareBytes)) {
            return false;
        }
        reservation.tryResize(bytes);
        heldBytes = bytes;
        return true;
    }
}
