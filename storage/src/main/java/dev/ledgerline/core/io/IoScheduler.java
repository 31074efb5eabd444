package dev.ledgerline.core.io;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.StoreWaits;
import dev.ledgerline.core.runtime.Trace;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Schedules one process's calls to distant stores by their {@link IoClass}: it queues them for {@link Connections}, paces
 * the background from a {@link ByteBudget}, and sends a small call again if it is late. Questions that many ask are
 * hedged by being {@linkplain #share shared}. Any call may throw {@link NoAnswerException}. Thread-safe.
 */
public final class IoScheduler {
    /** A larger call is not sent twice. */
    public static final int LARGEST_HEDGED_BYTES = 1 << 20;

    /** The most calls in flight, where memory allows as many threads. */
    public static final int MOST_CALLS = 128;

    /** A smaller call takes its time from the store's latency, not its bandwidth. It is never held back. */
    private static final int SMALL_BYTES = 128 << 10;

    /** What a late call is allowed for each byte, which is a third of the speed of one connection to S3. */
    private static final int NANOS_PER_BYTE = 32;

    private static final int MOST_HEDGES = 3;
    private static final int READ_HEDGES_PER_SECOND = 5;
    private static final int SLOT_HEDGES_PER_SECOND = 12;
    private static final int TWINS_PER_SECOND = 120;
    private static final int SHARED_HEDGES_PER_SECOND = 400;
    private static final Duration LONG_WAIT = Duration.ofHours(1);

    private static final ThreadLocal<Connections.Place> CURRENT = new ThreadLocal<>();
    private static final ThreadLocal<Boolean> IS_SHARED_READ = ThreadLocal.withInitial(() -> false);

    /** Calls that take about the same time. */
    public enum Kind {
        READ,
        WRITE,
        /** May take several requests. */
        LONG_WRITE,
        /** A write that commits wait for, and that does not get in the way of its own copy. */
        SLOT,
        LIST
    }

    private final Platform platform;
    private final Connections connections;
    private final HedgeBudget hedgeBudget;

    /** Every commit in flight waits for a late slot, so no crowd of reads may spend what would resend it. */
    private final HedgeBudget slotHedgeBudget;

    /** A merge waits for the slowest of thousands of calls, and must not spend what would resend a slot or a plan's read. */
    private final HedgeBudget bulkHedgeBudget;

    private final HedgeBudget twinBudget;
    private final HedgeBudget sharedHedgeBudget;
    private final ByteBudget byteBudget;
    private final WriteRates slotRates;
    private final SlowReads slowReads;
    private final Map<Kind, Latencies> ofLog = new EnumMap<>(Kind.class);
    private final Map<Kind, Latencies> ofForeground = new EnumMap<>(Kind.class);
    private final LongAdder calls = new LongAdder();
    private final LongAdder hedges = new LongAdder();

    public IoScheduler(Platform platform) {
        this(platform, MOST_CALLS);
    }

    public IoScheduler(Platform platform, int mostCalls) {
        this.platform = platform;
        this.connections = new Connections(platform, mostCalls);
        this.hedgeBudget = new HedgeBudget(platform, READ_HEDGES_PER_SECOND);
        this.slotHedgeBudget = new HedgeBudget(platform, SLOT_HEDGES_PER_SECOND);
        this.bulkHedgeBudget = new HedgeBudget(platform, READ_HEDGES_PER_SECOND);
        this.twinBudget = new HedgeBudget(platform, TWINS_PER_SECOND);
        this.sharedHedgeBudget = new HedgeBudget(platform, SHARED_HEDGES_PER_SECOND);
        this.byteBudget = new ByteBudget(platform);
        this.slotRates = new WriteRates(platform);
        this.slowReads = new SlowReads(platform);
        for (Kind kind : Kind.values()) {
            ofLog.put(kind, new Latencies());
            ofForeground.put(kind, new Latencies());
        }
    }

    /**
     * Makes a call once, on this thread, when it is its turn.
     *
     * @param table whose share of the connections it takes; empty for a call outside all tables
     */
    public <T> T once(String table, long bytes, Supplier<T> call) {
        StoreWaits.announce();
        IoClass ioClass = IoClass.current();
        if (ioClass.isBackground() && bytes > SMALL_BYTES) {
            byteBudget.await(bytes);
        } else {
            charge(bytes);
        }
        Connections.Place place = begin(table, ioClass);
        boolean answered = false;
        try {
            T answer = inPlace(place, call);
            answered = true;
            return answer;
        } finally {
            place.release(answered);
        }
    }

    /**
     * Like {@link #once}, for a call that may run several times side by side, also after this returns. The first answer
     * counts. A failure of the store ({@code busy}) is no answer, and is thrown only if no copy has one.
     */
    public <T> T hedged(String table, Kind kind, long bytes, Supplier<T> call) {
        IoClass ioClass = IoClass.current();
        if (ioClass.isBackground() || bytes > LARGEST_HEDGED_BYTES) {
            return once(table, bytes, call);
        }
        StoreWaits.announce();
        Connections.Place place = begin(table, ioClass);
        Race<T> race = new Race<>(table, ioClass, kind, bytes, call);
        return Trace.get(Phase.STORE, () -> IS_SHARED_READ.get() ? race.runAlone(place) : race.run(place));
    }

    /**
     * Lets many requests share the reads of one question of the log.
     *
     * @param question makes one small request
     * @param covers whether an answer about the first subject does for the second. It must be reflexive and transitive
     */
    public <S> SharedRead<S> share(Predicate<S> question, BiPredicate<S, S> covers) {
        return new SharedRead<>(this, platform, question, covers);
    }

    public SharedRead.Wait newWait(SharedRead.Haste haste) {
        return new SharedRead.Wait(this, platform, haste);
    }

    /** Runs a read that the next of its {@link SharedRead} hedges. */
    static boolean asSharedRead(Supplier<Boolean> read) {
        boolean outer = IS_SHARED_READ.get();
        IS_SHARED_READ.set(true);
        try {
            return IoClass.LOG.call(read);
        } finally {
            IS_SHARED_READ.set(outer);
        }
    }

    boolean tryHedgeSharedRead() {
        boolean isAffordable = sharedHedgeBudget.trySpend();
        if (isAffordable) {
            hedges.increment();
        }
        return isAffordable;
    }

    /** How long a log's small read takes just now, or zero unless the store is slow. Takes no lock. */
    public long slowReadNanos() {
        return slowReads.nanos();
    }

    Latencies logReads() {
        return Objects.requireNonNull(ofLog.get(Kind.READ));
    }

    /**
     * For a call whose attempt has timed out, before it makes the next. Tables that began to hang together would otherwise
     * keep every place until their last attempts. Returns false if the call must give up.
     */
    public static boolean awaitTurnToRetry() {
        Connections.Place place = CURRENT.get();
        return place == null || place.requeueIfSilent();
    }

    /** For a call to a store that throttles this process. For a while, calls are {@linkplain #isScarce scarce} and none is hedged. */
    public static void noteThrottling() {
        Connections.Place place = CURRENT.get();
        if (place != null) {
            place.throttled();
        }
    }

    private static <T> T inPlace(Connections.Place place, Supplier<T> call) {
        CURRENT.set(place);
        try {
            return call.get();
        } finally {
            CURRENT.remove();
        }
    }

    /** Counts bytes whose number was not known before their call. */
    public void charge(long bytes) {
        if (IoClass.current().isBackground()) {
            byteBudget.charge(bytes);
        }
    }

    /** The calls so far, without their hedges. A shared read's hedge is a call of its own. */
    public long calls() {
        return calls.sum();
    }

    public long hedges() {
        return hedges.sum();
    }

    /** How many calls may be in flight. */
    public int mostCalls() {
        return connections.most();
    }

    /** Whether calls have lately had to queue or been throttled, or the process is a small one, in which each costs much time. Takes no lock. */
    public boolean isScarce() {
        return mostCalls() < MOST_CALLS || connections.wereShortLately();
    }

    /** Whether the logs' calls have had to queue in the last few seconds, or any has just been throttled. Takes no lock. */
    public boolean wasShortLately() {
        return connections.wereShortLately();
    }

    /** Whether calls that somebody is waiting for have to queue. */
    public boolean isCrowded() {
        return connections.isCrowded();
    }

    public int waitingCalls() {
        return connections.waiting();
    }

    public long backgroundBytesPerSecond() {
        return byteBudget.bytesPerSecond();
    }

    private Connections.Place begin(String table, IoClass ioClass) {
        Connections.Place place = Trace.get(Phase.STORE, () -> connections.take(table, ioClass));
        calls.increment();
        return place;
    }

    private record Outcome<T>(Supplier<T> result, boolean isAnswer) {}

    /** The copies of one call. Each runs on a thread of its own, so that the caller can leave a stalled one behind. */
    private final class Race<T> {
        private final String table;
        private final IoClass ioClass;
        private final long bytes;
        private final Supplier<T> call;
        private final Latencies latencies;
        private final boolean isSlot;
        private final boolean isLogRead;
        private final boolean wantsTwin;

        /** On a warm disk these are few, and each is what some request waits for longest. */
        private final boolean isAwaitedRead;

        private final HedgeBudget budget;
        private final Queue<Outcome<T>> outcomes = new ConcurrentLinkedQueue<>();
        private final Semaphore ended = new Semaphore(0);
        private int running;
        private int hedged;

        Race(String table, IoClass ioClass, Kind kind, long bytes, Supplier<T> call) {
            this.table = table;
            this.ioClass = ioClass;
            this.bytes = bytes;
            this.call = call;
            this.isSlot = kind != Kind.READ && kind != Kind.LIST;
            this.isLogRead = kind == Kind.READ && ioClass == IoClass.LOG && bytes <= SMALL_BYTES;
            this.isAwaitedRead = kind == Kind.READ && ioClass == IoClass.FOREGROUND;
            this.budget = ioClass == IoClass.BULK ? bulkHedgeBudget : isSlot ? slotHedgeBudget : hedgeBudget;
            this.latencies = Objects.requireNonNull((ioClass == IoClass.LOG ? ofLog : ofForeground).get(kind));
            // The quicker of two is a fifth quicker at the median, which no later copy can be. A lone slot holds up
            // only its own commit, and goes without: journal/the-bill.md has the price of each choice.
            this.wantsTwin = kind == Kind.SLOT
                    && ioClass != IoClass.BULK
                    && slotRates.countIn(table)
                    && bytes <= SMALL_BYTES
                    && latencies.varyWidely();
        }

        /** On the caller's thread, since nobody waits for just this copy. */
        T runAlone(Connections.Place place) {
            attempt(place);
            Outcome<T> outcome = outcomes.remove();
            if (outcome.isAnswer) {
                sharedHedgeBudget.earn();
            }
            return outcome.result.get();
        }

        T run(Connections.Place first) {
            long startNanos = platform.nanoTime();
            // Slots are confirmed in order, so a commit waits for the slowest of several.
            long dueNanos = (isSlot && ioClass != IoClass.BULK ? latencies.slowNanos() : latencies.lateNanos())
                    + bytes * NANOS_PER_BYTE;
            send(first);
            if (wantsTwin) {
                hedgeIf(twinBudget.trySpend());
            } else if (isAwaitedRead && bytes <= SMALL_BYTES && latencies.varyWidely()) {
                hedgeIf(budget.trySpendSpare());
            }
            while (true) {
                long waitedNanos = platform.nanoTime() - startNanos;
                boolean mayHedge =
                        hedged < MOST_HEDGES && dueNanos < ioClass.deadline().toNanos();
                if (platform.acquire(ended, mayHedge ? Duration.ofNanos(dueNanos - waitedNanos) : LONG_WAIT)) {
                    Outcome<T> outcome = outcomes.remove();
                    if (outcome.isAnswer || --running == 0) {
                        return outcome.result.get();
                    }
                } else if (Thread.currentThread().isInterrupted()) {
                    throw new NoAnswerException("the wait for the store was interrupted");
                } else if (mayHedge) {
                    hedgeIf(budget.trySpend());
                    dueNanos *= 2;
                }
            }
        }

        private void hedgeIf(boolean isPaid) {
            Connections.Place place = isPaid ? connections.tryTake(table, ioClass) : null;
            if (place != null) {
                hedged++;
                hedges.increment();
                send(place);
            }
        }

        /** Takes over a connection from its caller. */
        private void send(Connections.Place place) {
            running++;
            platform.forCaller().startAtOnce(() -> ioClass.run(() -> attempt(place)));
        }

        private void attempt(Connections.Place place) {
            boolean answered = false;
            long startNanos = platform.nanoTime();
            try {
                T answer = inPlace(place, call);
                answered = true;
                answeredIn(platform.nanoTime() - startNanos);
                outcomes.add(new Outcome<>(() -> answer, true));
            } catch (RuntimeException failure) {
                boolean isBusy = failure instanceof LedgerlineException own && own.code() == ErrorCode.BUSY;
                outcomes.add(new Outcome<>(() -> rethrow(failure), !isBusy));
            } catch (Error fatal) {
                outcomes.add(new Outcome<>(() -> rethrow(fatal), true));
                throw fatal;
            } finally {
                place.release(answered);
                ended.release();
            }
        }

        private <E extends Throwable> T rethrow(E failure) throws E {
            throw failure;
        }

        private void answeredIn(long nanos) {
            budget.earn();
            if (wantsTwin) {
                twinBudget.earn();
            }
            if (isLogRead) {
                slowReads.add(nanos);
            }
            boolean slowly = (bytes <= SMALL_BYTES || ioClass != IoClass.LOG) && latencies.add(nanos);
            if (ioClass == IoClass.LOG) {
                byteBudget.logAnswered(slowly);
            }
        }
    }
}
