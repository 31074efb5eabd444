package dev.ledgerline.core.runtime;

import dev.ledgerline.api.ServerTiming;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides one request's elapsed time among the {@link Phase}s. Thread-safe.
 *
 * <p>Each moment is shared evenly among the threads that work for the request just then, so the phases add up to the
 * elapsed time however parallel the work is. A moment without such a thread goes to the {@linkplain #idleIn idle phase}.
 *
 * <p>The static methods act on the request that the calling thread works for, and only run their work if there is none.
 * When phases nest, the outer one counts: a store call inside a proof is part of the proof.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals index arrays, and are never stored.
public final class Trace {
    /** A read from the page cache takes less, and one from any disk more. */
    private static final long SHORTEST_WAIT_NANOS = 50_000;

    private static final Phase[] PHASES = Phase.values();
    private static final ThreadLocal<@Nullable Worker> WORKER = new ThreadLocal<>();

    private final LongSupplier nanoClock;

    // Guarded by this.
    private final long[] nanos = new long[PHASES.length];
    private final int[] threadsIn = new int[PHASES.length];
    private int threads;
    private Phase idle = Phase.QUEUE;
    private long chargedUntilNanos;

    /** One thread's part in a trace. It has no phase while it waits for the request's other threads. */
    private static final class Worker {
        final Trace trace;

        @Nullable
        Phase phase;

        Worker(Trace trace) {
            this.trace = trace;
        }

        void moveTo(@Nullable Phase next) {
            trace.move(phase, next);
            phase = next;
        }
    }

    /** A thread's stay in a phase, which the same thread must close. */
    public interface Span extends AutoCloseable {
        @Override
        void close();
    }

    public Trace(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.chargedUntilNanos = nanoClock.getAsLong();
    }

    /** Has the calling thread work for this request. */
    public void work(Runnable job) {
        work(Phase.PROCESSOR, job);
    }

    /** Names what the request waits for whenever no thread works for it, from now on. */
    public synchronized void idleIn(Phase phase) {
        chargeElapsed();
        idle = phase;
    }

    /** Gives up to {@code amountNanos} of one phase to another, once it is known what a wait was for. */
    public synchronized void reassign(Phase from, Phase to, long amountNanos) {
        chargeElapsed();
        long moved = Math.max(0, Math.min(amountNanos, nanos[from.ordinal()]));
        nanos[from.ordinal()] -= moved;
        nanos[to.ordinal()] += moved;
    }

    /** The nanoseconds so far, for the phases that have any. */
    public synchronized Map<Phase, Long> nanosByPhase() {
        chargeElapsed();
        Map<Phase, Long> spent = new EnumMap<>(Phase.class);
        for (Phase phase : PHASES) {
            if (nanos[phase.ordinal()] > 0) {
                spent.put(phase, nanos[phase.ordinal()]);
            }
        }
        return spent;
    }

    public ServerTiming timing() {
        Map<String, Long> micros = new LinkedHashMap<>();
        nanosByPhase().forEach((phase, spent) -> micros.put(phase.label(), spent / 1_000));
        return new ServerTiming(micros);
    }

    /** Wraps a job that the caller will wait for, so that whichever thread runs it works for the caller's request. */
    public static Runnable carry(Runnable job) {
        Worker caller = WORKER.get();
        if (caller == null) {
            return job;
        }
        Phase phase = caller.phase == null ? Phase.PROCESSOR : caller.phase;
        return () -> caller.trace.work(phase, job);
    }

    /** That of the request which the calling thread works for, if any. */
    public static @Nullable Trace current() {
        Worker worker = WORKER.get();
        return worker == null ? null : worker.trace;
    }

    public static Span enter(Phase phase) {
        return leaveProcessorFor(phase);
    }

    public static <T> T get(Phase phase, Supplier<T> work) {
        try (Span unused = enter(phase)) {
            return work.get();
        }
    }

    public static void run(Phase phase, Runnable work) {
        try (Span unused = enter(phase)) {
            work.run();
        }
    }

    /** The machine's own time, for {@link #waitedSince} alone: no decision may rest on it. */
    public static long nowNanos() {
        return System.nanoTime();
    }

    /**
     * Charges the time since a reading of {@link #nowNanos}, if that was long enough to have been a wait. This is
     * for calls that are made thousands of times in a request and seldom wait, since a quick one takes no lock.
     */
    public static void waitedSince(long startNanos, Phase phase) {
        long waitedNanos = System.nanoTime() - startNanos;
        Worker worker = waitedNanos < SHORTEST_WAIT_NANOS ? null : WORKER.get();
        if (worker != null && worker.phase == Phase.PROCESSOR) {
            synchronized (worker.trace) {
                worker.trace.reassign(Phase.PROCESSOR, phase, waitedNanos / worker.trace.threads);
            }
        }
    }

    /** {@link #reassign} for the caller's request. */
    public static void explain(Phase from, Phase to, long amountNanos) {
        Worker worker = WORKER.get();
        if (worker != null) {
            worker.trace.reassign(from, to, amountNanos);
        }
    }

    /** Like {@link #explain}, for one of several waits that overlap. The phase {@code to} gets no more than the longest. */
    public static void explainLongest(Phase from, Phase to, long amountNanos) {
        Trace trace = current();
        if (trace != null) {
            synchronized (trace) {
                trace.reassign(from, to, amountNanos - trace.nanos[to.ordinal()]);
            }
        }
    }

    /** While the caller waits for jobs that it {@linkplain #carry carried}, the time is theirs. */
    static Span awaitOthers() {
        return leaveProcessorFor(null);
    }

    private static Span leaveProcessorFor(@Nullable Phase phase) {
        Worker worker = WORKER.get();
        if (worker == null || worker.phase != Phase.PROCESSOR) {
            return () -> {};
        }
        worker.moveTo(phase);
        return () -> worker.moveTo(Phase.PROCESSOR);
    }

    private void work(Phase phase, Runnable job) {
        Worker outer = WORKER.get();
        if (outer != null && outer.trace == this && outer.phase != null) {
            job.run();
            return;
        }
        Worker worker = new Worker(this);
        worker.moveTo(phase);
        WORKER.set(worker);
        try {
            job.run();
        } finally {
            WORKER.set(outer);
            worker.moveTo(null);
        }
    }

    private synchronized void move(@Nullable Phase from, @Nullable Phase to) {
        chargeElapsed();
        if (from != null) {
            threadsIn[from.ordinal()]--;
            threads--;
        }
        if (to != null) {
            threadsIn[to.ordinal()]++;
            threads++;
        }
    }

    private void chargeElapsed() {
        long elapsed = nanoClock.getAsLong() - chargedUntilNanos;
        chargedUntilNanos += elapsed;
        if (threads == 0) {
            nanos[idle.ordinal()] += elapsed;
            return;
        }
        for (int phase = 0; phase < nanos.length; phase++) {
            if (threadsIn[phase] > 0) {
                nanos[phase] += elapsed * threadsIn[phase] / threads;
            }
        }
    }
}
