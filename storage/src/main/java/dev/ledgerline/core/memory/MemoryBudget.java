package dev.ledgerline.core.memory;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.Trace;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The hard limit on buffers. Each use has a share that no other can take, and may borrow from a common remainder. The
 * last quarter of that remainder is for small reservations only, so that a ten-file commit does not wait for a sort of
 * millions. Thread-safe.
 */
public final class MemoryBudget {
    /** Who holds memory, and the percentage of the budget that is theirs alone. */
    public enum Use {
        COMMIT(27),
        MAINTENANCE(27),
        PLAN(20);

        private final int percent;

        Use(int percent) {
            this.percent = percent;
        }
    }

    private static final long SMALL_BYTES = 512 << 10;
    private static final int MOST_WAITERS = 512;
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);
    private static final Duration STARVED_FOR = Duration.ofMillis(200);
    private static final long FIRST_PAUSE_NANOS = 250_000;
    private static final long LONGEST_PAUSE_NANOS = 16_000_000;

    private final long totalBytes;
    private final long commonBytes;
    private final Platform platform;
    private final Semaphore waiters = new Semaphore(MOST_WAITERS);
    private final Map<Use, Account> accounts = new EnumMap<>(Use.class);
    private final Set<Reservation> open = new HashSet<>();
    private long borrowedBytes;

    public MemoryBudget(long bytes, Platform platform) {
        this.totalBytes = bytes;
        this.platform = platform;
        long unshared = bytes;
        for (Use use : Use.values()) {
            unshared -= shareBytes(use);
        }
        this.commonBytes = unshared;
    }

    public long totalBytes() {
        return totalBytes;
    }

    /** What {@code use} can hold whatever the other uses do. Size buffers from this. */
    public long shareBytes(Use use) {
        return totalBytes * use.percent / 100;
    }

    /** The largest reservation that can ever be granted: the share and all that it may borrow. */
    public long limitBytes(Use use) {
        return Math.max(
                shareBytes(use) + borrowable(Long.MAX_VALUE), Math.min(SMALL_BYTES, shareBytes(use) + commonBytes));
    }

    public synchronized long usedBytes(Use use) {
        return account(use).usedBytes;
    }

    /** Notes that work has long been waiting for memory of this use. It counts for a moment, so the waiter repeats it. */
    public synchronized void noteStarved(Use use) {
        account(use).starvedNanos = platform.nanoTime();
    }

    /** Whether holders that wait for their clients should give way. */
    public synchronized boolean isStarved(Use use) {
        Long noted = account(use).starvedNanos;
        return noted != null && platform.nanoTime() - noted < STARVED_FOR.toNanos();
    }

    /** Describes what is held now, for diagnosis and leak checks. */
    public synchronized List<String> openReservations() {
        return open.stream().map(Reservation::toString).sorted().toList();
    }

    /**
     * Waits a bounded time for room.
     *
     * @param what names the work in a refusal, such as "commit sort"
     * @throws LedgerlineException {@code busy} if no room came, or at once {@code too_large} if none ever could
     */
    public Reservation reserve(Use use, String what, long bytes) {
        Reservation granted = tryReserve(use, what, bytes);
        if (granted != null) {
            return granted;
        }
        if (bytes > limitBytes(use)) {
            throw LedgerlineException.tooLarge(
                    "%s of memory is needed for %s, but at most %s can be given to it. Raise --memory."
                            .formatted(Sizes.describe(bytes), what, Sizes.describe(limitBytes(use))));
        }
        granted = awaitRoom(use, what, bytes);
        if (granted == null) {
            throw new NoRoomException(
                    "%s of memory is needed for %s, but other work holds it. Try again shortly, or raise --memory."
                            .formatted(Sizes.describe(bytes), what));
        }
        return granted;
    }

    /** Returns null instead of waiting. */
    public synchronized @Nullable Reservation tryReserve(Use use, String what, long bytes) {
        Reservation reservation = new Reservation(this, use, what);
        if (!resize(reservation, bytes)) {
            return null;
        }
        open.add(reservation);
        return reservation;
    }

    synchronized boolean tryResize(Reservation reservation, long bytes) {
        return open.contains(reservation) && resize(reservation, bytes);
    }

    synchronized void release(Reservation reservation) {
        if (open.remove(reservation)) {
            resize(reservation, 0);
        }
    }

    /** Polls, so that all waiting goes through the platform and a simulation can schedule it. */
    private @Nullable Reservation awaitRoom(Use use, String what, long bytes) {
        if (!waiters.tryAcquire()) {
            return null;
        }
        try (Trace.Span unused = Trace.enter(Phase.PERMIT)) {
            long deadline = platform.nanoTime() + LONGEST_WAIT.toNanos();
            long pauseNanos = FIRST_PAUSE_NANOS;
            Reservation granted = null;
            while (granted == null && platform.nanoTime() - deadline < 0) {
                platform.sleep(Duration.ofNanos(pauseNanos));
                pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
                granted = tryReserve(use, what, bytes);
            }
            return granted;
        } finally {
            waiters.release();
        }
    }

    private boolean resize(Reservation reservation, long bytes) {
        if (bytes < 0) {
            throw new IllegalArgumentException("A negative size for " + reservation.what + ": " + bytes);
        }
        if (bytes > totalBytes) {
            return false;
        }
        Account account = account(reservation.use);
        long share = shareBytes(reservation.use);
        long used = account.usedBytes - reservation.bytes + bytes;
        long extraLoan = Math.max(0, used - share) - Math.max(0, account.usedBytes - share);
        if (extraLoan > 0 && borrowedBytes + extraLoan > borrowable(bytes)) {
            return false;
        }
        borrowedBytes += extraLoan;
        account.usedBytes = used;
        reservation.bytes = bytes;
        return true;
    }

    private long borrowable(long reservationBytes) {
        return reservationBytes <= SMALL_BYTES ? commonBytes : commonBytes - commonBytes / 4;
    }

    private Account account(Use use) {
        return accounts.computeIfAbsent(use, unused -> new Account());
    }

    private static final class Account {
        long usedBytes;

        @Nullable
        Long starvedNanos;
    }
}
