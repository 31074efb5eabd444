package dev.ledgerline.core.memory;

import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.runtime.Trace;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A bound on what one kind of work holds at once, apart from the {@link MemoryBudget}: that work goes on to reserve
 * buffers, and must not find them taken by its own kind. Waiters are served in order. Thread-safe.
 */
public final class Allowance {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);
    private static final Duration LOOKS_APART = Duration.ofMillis(20);

    private final String what;
    private final long totalBytes;
    private final Platform platform;
    private final LongConsumer used;
    private final Deque<Share> waiting = new ArrayDeque<>();
    private final Set<String> subjects = new HashSet<>();
    private long usedBytes;

    /** What one piece of work holds. */
    public final class Share implements AutoCloseable {
        private final Semaphore granted = new Semaphore(0);
        private long bytes;
        private @Nullable String subject;

        private Share(long bytes, @Nullable String subject) {
            this.bytes = bytes;
            this.subject = subject;
        }

        /** Gives back all but {@code needed}. */
        public void keep(long needed) {
            synchronized (Allowance.this) {
                long kept = Math.min(bytes, needed);
                usedBytes -= bytes - kept;
                bytes = kept;
                subjects.remove(subject);
                subject = null;
                grant();
            }
        }

        @Override
        public void close() {
            keep(0);
        }
    }

    /** @param what names the work in a refusal */
    public Allowance(String what, long bytes, Platform platform) {
        this(what, bytes, platform, usedBytes -> {});
    }

    /** @param used is told the total in use whenever that may have changed, as {@link Loan#resize} wants to be */
    public Allowance(String what, long bytes, Platform platform, LongConsumer used) {
        this.used = used;
        this.what = what;
        this.totalBytes = bytes;
        this.platform = platform;
    }

    /** Waits a bounded time, and then answers {@code busy}. Work that needs more than there is runs alone. */
    public Share take(long bytes) {
        Share share = ask(bytes, null);
        if (!await(share, LONGEST_WAIT) && withdraw(share)) {
            throw noRoom();
        }
        return share;
    }

    /**
     * Like {@link #take}, for work on a {@code subject} that another may do meanwhile. Returns null as soon as that has happened.
     * One caller at a time gets room for a subject, until it gives any back, and those that wait for it hold up no others.
     */
    public @Nullable Share takeUnless(BooleanSupplier isDone, String subject, long bytes) {
        Share share = ask(bytes, subject);
        long deadlineNanos = platform.nanoTime() + LONGEST_WAIT.toNanos();
        for (boolean isGranted = false; !isDone.getAsBoolean(); isGranted = await(share, LOOKS_APART)) {
            if (isGranted) {
                return share;
            } else if (platform.nanoTime() - deadlineNanos >= 0 && withdraw(share)) {
                throw noRoom();
            }
        }
        if (!withdraw(share)) {
            share.close();
        }
        return null;
    }

    private synchronized Share ask(long bytes, @Nullable String subject) {
        Share share = new Share(Math.min(bytes, totalBytes), subject);
        waiting.addLast(share);
        grant();
        return share;
    }

    private boolean await(Share share, Duration patience) {
        if (share.granted.tryAcquire()) {
            return true;
        }
        // Those that hold shares are mostly reading.
        StoreWaits.announce();
        return Trace.get(Phase.PERMIT, () -> platform.acquire(share.granted, patience));
    }

    private NoRoomException noRoom() {
        return new NoRoomException("The memory for " + what + " is all in use. Try again, or raise --memory.");
    }

    /** Returns null instead of waiting, and for more than there is. */
    public synchronized @Nullable Share tryTake(long bytes) {
        if (!waiting.isEmpty() || usedBytes + bytes > totalBytes) {
            return null;
        }
        usedBytes += bytes;
        used.accept(usedBytes);
        return new Share(bytes, null);
    }

    public long totalBytes() {
        return totalBytes;
    }

    public synchronized long usedBytes() {
        return usedBytes;
    }

    private synchronized boolean withdraw(Share share) {
        boolean withdrawn = waiting.remove(share);
        grant();
        return withdrawn;
    }

    private void grant() {
        for (Iterator<Share> queue = waiting.iterator(); queue.hasNext(); ) {
            Share next = queue.next();
            if (subjects.contains(next.subject)) {
                continue;
            } else if (usedBytes + next.bytes > totalBytes) {
                break;
            }
            queue.remove();
            if (next.subject != null) {
                subjects.add(next.subject);
            }
            usedBytes += next.bytes;
            next.granted.release();
        }
        used.accept(usedBytes);
    }
}
