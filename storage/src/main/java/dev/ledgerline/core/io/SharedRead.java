package dev.ledgerline.core.io;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A small question with a yes or no answer, which many requests ask. Its reads overlap, and each serves all who asked
 * before it began. So the next request's read is this one's hedge, and their number does not grow with the load.
 * The {@link IoScheduler} adds no hedge of its own. While the store is slow they hardly overlap, and are waited for longer,
 * since more requests would only make it slower. Thread-safe.
 *
 * @param <S> what the question is about
 */
public final class SharedRead<S> {
    private static final int MOST_IN_FLIGHT = 10;
    private static final long LEAST_SPACING_NANOS = 2_000_000;

    /** On a near store, earlier hedges would only add to its load. */
    private static final long LEAST_HEDGE_NANOS = 8_000_000;

    /** After such a pause a read is repeated only if it is late. Hundreds of quiet tables share no reads, and would swamp the store. */
    private static final long SELDOM_NANOS = 500_000_000;

    private static final long LEAST_SCARCE_SPACING_NANOS = 30_000_000;
    private static final long LEAST_SCARCE_HEDGE_NANOS = 75_000_000;
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** A waiter may need the rest of one slow read, and the whole of the next. */
    private static final int SLOW_READS_AWAITED = 4;

    /** Nothing wakes a waiter when the read before its own ends, or the store is quick again. */
    private static final long LONGEST_SLOW_SLEEP_NANOS = 50_000_000;

    /** How far apart a waiter begins reads, as a share of the median time of one. The journal has the choice: one-proof.md. */
    public enum Haste {
        /** Others wait in line behind it. */
        URGENT(0.2, 0.55),
        USUAL(0.2, 0.45),
        /** It runs beside something slower. */
        RELAXED(1.5, 1.5),
        /** It asks another process, which does the hedging. */
        RELAYED(0, 0);

        /** Until it has a read under way. */
        private final double first;

        private final double hedges;

        Haste(double first, double hedges) {
            this.first = first;
            this.hedges = hedges;
        }
    }

    private final IoScheduler io;
    private final Platform platform;
    private final Predicate<S> question;
    private final BiPredicate<S, S> covers;

    // Guarded by this.
    private final Set<Asker> askers = new LinkedHashSet<>();
    private int inFlight;
    private long startedNanos;
    private boolean isSeldom;

    SharedRead(IoScheduler io, Platform platform, Predicate<S> question, BiPredicate<S, S> covers) {
        this.io = io;
        this.platform = platform;
        this.question = question;
        this.covers = covers;
        this.startedNanos = platform.nanoTime() - 2 * SELDOM_NANOS;
    }

    /** One request's wait for a yes to each of its questions. For one thread. */
    public static final class Wait {
        private final IoScheduler io;
        private final Platform platform;
        private final Haste haste;
        private final List<SharedRead<?>.Asker> asked = new ArrayList<>();
        private volatile Semaphore settled = new Semaphore(0);
        private final AtomicInteger unanswered = new AtomicInteger();
        private volatile boolean hasFailed;

        /** It then waits for one read that has no early hedge, so those of its others would gain little. */
        private boolean hasSeldomRead;

        private BooleanSupplier condition = () -> true;

        Wait(IoScheduler io, Platform platform, Haste haste) {
            this.io = io;
            this.platform = platform;
            this.haste = haste;
        }

        /** Only a read that begins from now on will do. */
        public <S> Wait require(SharedRead<S> read, S subject) {
            unanswered.incrementAndGet();
            SharedRead<S>.Asker asker = read.enter(this, subject);
            asked.add(asker);
            asker.readIfDue();
            return this;
        }

        /** For a read that serves many subjects by what it leaves in memory. {@code holds} is asked last. */
        public void onlyIf(BooleanSupplier holds) {
            condition = holds;
        }

        /** Whether each question got a yes. False if the store does not tell. */
        public boolean await() {
            readWhile(this::isOpen, asked, this::patienceNanos);
            cancel();
            return holds();
        }

        /** Whether this wait or another does. That begins if this one fails, or lasts longer than its {@code headStart}. */
        public boolean awaitOr(Duration headStart, Supplier<Wait> fallback) {
            readWhile(this::isOpen, asked, headStart::toNanos);
            if (holds()) {
                return true;
            }
            Wait other = fallback.get();
            settled = other.settled;
            readWhile(
                    () -> other.isOpen() && !holds(),
                    Stream.concat(asked.stream(), other.asked.stream()).toList(),
                    other::patienceNanos);
            cancel();
            other.cancel();
            return holds() || other.holds();
        }

        private long patienceNanos() {
            return Math.max(PATIENCE.toNanos(), SLOW_READS_AWAITED * slowNanos());
        }

        private long slowNanos() {
            return haste == Haste.RELAYED ? 0 : io.slowReadNanos();
        }

        private void readWhile(BooleanSupplier isUndecided, List<SharedRead<?>.Asker> askers, LongSupplier patience) {
            long startNanos = platform.nanoTime();
            long patienceNanos = 0;
            while (isUndecided.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
                patienceNanos = Math.max(patienceNanos, patience.getAsLong());
                long leftNanos = startNanos + patienceNanos - platform.nanoTime();
                if (leftNanos <= 0) {
                    return;
                } else if (slowNanos() > 0) {
                    leftNanos = Math.min(leftNanos, LONGEST_SLOW_SLEEP_NANOS);
                }
                for (SharedRead<?>.Asker asker : askers) {
                    leftNanos = Math.min(leftNanos, asker.readIfDue());
                }
                if (isUndecided.getAsBoolean()) {
                    platform.acquire(settled, Duration.ofNanos(leftNanos));
                }
            }
        }

        private boolean holds() {
            return unanswered.get() == 0 && !hasFailed && condition.getAsBoolean();
        }

        public void cancel() {
            asked.forEach(asker -> asker.leave());
        }

        private boolean isOpen() {
            return unanswered.get() > 0 && !hasFailed;
        }

        /** A no is noted before the count falls, since {@link #await} reads them in the other order. */
        private void note(boolean isYes) {
            if (!isYes) {
                hasFailed = true;
            }
            if (unanswered.decrementAndGet() == 0 || !isYes) {
                settled.release();
            }
        }
    }

    /** One wait's part in this question. */
    private final class Asker {
        final Wait owner;
        final S subject;

        /** Guarded by the enclosing instance. */
        boolean hasRead;

        Asker(Wait owner, S subject) {
            this.owner = owner;
            this.subject = subject;
        }

        /** Returns the nanoseconds until the next is due. */
        long readIfDue() {
            Runnable read;
            long nextNanos;
            synchronized (SharedRead.this) {
                if (!askers.contains(this)) {
                    return Long.MAX_VALUE;
                }
                long sinceNanos = platform.nanoTime() - startedNanos;
                if (inFlight == 0) {
                    isSeldom = sinceNanos > SELDOM_NANOS;
                    owner.hasSeldomRead |= isSeldom;
                } else {
                    long spacingNanos = hasRead ? hedgeNanos(owner) : firstNanos(owner);
                    if (sinceNanos < spacingNanos) {
                        return spacingNanos - sinceNanos;
                    } else if (inFlight >= MOST_IN_FLIGHT || (hasRead && !io.tryHedgeSharedRead())) {
                        return spacingNanos;
                    }
                }
                read = begin(subject);
                nextNanos = hedgeNanos(owner);
            }
            platform.start(read);
            return nextNanos;
        }

        boolean leave() {
            synchronized (SharedRead.this) {
                return askers.remove(this);
            }
        }
    }

    private synchronized Asker enter(Wait owner, S subject) {
        Asker asker = new Asker(owner, subject);
        askers.add(asker);
        return asker;
    }

    private long firstNanos(Wait wait) {
        Haste haste = wait.haste;
        long slowNanos = wait.slowNanos();
        if (slowNanos > 0) {
            return haste == Haste.URGENT ? (long) (slowNanos * haste.first) : slowNanos;
        }
        long medianNanos = io.logReads().medianNanos();
        return io.isScarce() && haste != Haste.URGENT && haste != Haste.RELAYED
                ? Math.max(LEAST_SCARCE_SPACING_NANOS, medianNanos)
                : Math.max(LEAST_SPACING_NANOS, (long) (medianNanos * haste.first));
    }

    /** A read is repeated before it is late only where that can help: if the store's times vary, and not for want of room here. */
    private long hedgeNanos(Wait wait) {
        Haste haste = wait.haste;
        Latencies reads = io.logReads();
        if (haste == Haste.RELAYED) {
            return PATIENCE.toNanos();
        } else if (wait.slowNanos() > 0) {
            return 2 * wait.slowNanos();
        } else if (io.isScarce()) {
            return Math.max(LEAST_SCARCE_HEDGE_NANOS, reads.lateNanos());
        }
        boolean isEager = !isSeldom && !wait.hasSeldomRead && reads.varyWidely();
        return Math.max(LEAST_HEDGE_NANOS, isEager ? (long) (reads.medianNanos() * haste.hedges) : reads.lateNanos());
    }

    /** Fixes whom a read serves, before it begins. It asks about the subject that covers most. */
    private Runnable begin(S least) {
        S widest = least;
        for (Asker asker : askers) {
            widest = covers.test(asker.subject, widest) ? asker.subject : widest;
        }
        S subject = widest;
        List<Asker> served = askers.stream()
                .filter(asker -> covers.test(subject, asker.subject))
                .toList();
        served.forEach(asker -> asker.hasRead = true);
        inFlight++;
        startedNanos = platform.nanoTime();
        return () -> read(subject, served);
    }

    private void read(S subject, List<Asker> served) {
        boolean isYes = false;
        try {
            isYes = IoScheduler.asSharedRead(() -> question.test(subject));
        } catch (LedgerlineException e) {
            // Those who waited ask for themselves, and report the store's trouble if it lasts.
        } finally {
            settle(served, isYes);
        }
    }

    private synchronized void settle(List<Asker> served, boolean isYes) {
        inFlight--;
        for (Asker asker : served) {
            if (asker.leave()) {
                asker.owner.note(isYes);
            }
        }
    }
}
