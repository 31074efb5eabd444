package dev.ledgerline.core.upkeep.job;

import dev.ledgerline.api.Lease;
import dev.ledgerline.api.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings the statements that writers have sent to this coordinator together with the workers that listen at it. Nothing
 * here needs to last: a writer whose request breaks sends it again, and a worker commits nothing.
 *
 * <p>Time passes only by {@link #tick}, so that a pause of this process is not taken for the loss of every worker.
 * Thread-safe. Writers and listeners are called outside the lock.
 */
public final class StatementBoard {
    public static final Duration TICK = Duration.ofMillis(250);

    private static final long LEASE_TICKS = Lease.DURATION.dividedBy(TICK);
    private static final long WAIT_TICKS = Statement.LONGEST_WAIT.dividedBy(TICK);
    /** Workers find a coordinator that has come back within this time. */
    private static final long START_TICKS = Duration.ofSeconds(3).dividedBy(TICK);
    /** A statement may be what kills its workers. */
    private static final int MOST_LOSSES = 3;

    /** Why a statement has ended without an outcome. */
    public enum Failure {
        NO_WORKER,
        WORKERS_LOST,
        STOPPING
    }

    /** The sender of a statement. It gets one outcome or one failure. */
    public interface Writer {
        void stillWaiting();

        void answer(byte[] outcome);

        void fail(Failure failure);
    }

    /** A worker's request for a statement. It is answered once, with null if none came. */
    @FunctionalInterface
    public interface Listener {
        void answer(@Nullable Statement statement);
    }

    /** One that listens here, with the number of statements that it holds from this coordinator. */
    public record Worker(String id, String address, long statements) {}

    private record Waiting(String worker, Listener listener, long untilTick) {}

    private static final class Posted {
        final Statement statement;
        final Writer writer;

        @Nullable
        String worker;

        long leasedUntilTick;
        int losses;

        Posted(Statement statement, Writer writer) {
            this.statement = statement;
            this.writer = writer;
        }
    }

    private final Map<String, Posted> posted = new LinkedHashMap<>();
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private final Map<String, Long> heardAtTick = new HashMap<>();
    private final Map<String, String> addresses = new HashMap<>();
    private long ticks;
    private boolean stopped;

    public void post(Statement statement, Writer writer) {
        change(() -> posted.put(statement.id(), new Posted(statement, writer)));
    }

    /** For a writer that has gone. */
    public synchronized void withdraw(String id) {
        posted.remove(id);
    }

    public void listen(String worker, Listener listener) {
        change(() -> {
            notePresence(worker);
            waiting.add(new Waiting(worker, listener, ticks + WAIT_TICKS));
        });
    }

    public synchronized void notePresence(String worker) {
        heardAtTick.put(worker, ticks);
    }

    /** For a worker whose connection has closed. Its statements go to others at once. */
    public void lose(String worker) {
        change(() -> {
            waiting.removeIf(each -> each.worker().equals(worker));
            posted.values().stream()
                    .filter(each -> worker.equals(each.worker))
                    .forEach(each -> each.leasedUntilTick = ticks);
        });
    }

    /** Returns whether the statement's writer still waits. */
    public synchronized boolean renew(String id, String worker) {
        notePresence(worker);
        Posted found = posted.get(id);
        if (found != null && (found.worker == null || found.worker.equals(worker))) {
            lease(found, worker);
        }
        return found != null;
    }

    /** The first outcome counts, whoever holds the lease. Returns whether this was it. */
    public boolean finish(String id, byte[] outcome) {
        Posted found;
        synchronized (this) {
            found = posted.remove(id);
        }
        if (found != null) {
            found.writer.answer(outcome);
        }
        return found != null;
    }

    /** Those that were heard of within a lease's time. */
    public synchronized int workers() {
        return heardAtTick.size();
    }

    /** Notes where a worker calls from, for the {@link #roster}. */
    public synchronized void introduce(String worker, String address) {
        notePresence(worker);
        addresses.put(worker, address);
    }

    /** The {@link #workers}. */
    public synchronized List<Worker> roster() {
        return heardAtTick.keySet().stream()
                .map(id -> new Worker(
                        id,
                        addresses.getOrDefault(id, ""),
                        posted.values().stream()
                                .filter(each -> id.equals(each.worker))
                                .count()))
                .toList();
    }

    /** Those that no worker holds. */
    public synchronized long queued() {
        return posted.values().stream().filter(each -> each.worker == null).count();
    }

    /** To be called once every {@link #TICK}. */
    public void tick() {
        change(() -> {
            ticks++;
            heardAtTick.values().removeIf(heard -> ticks - heard > LEASE_TICKS);
            addresses.keySet().retainAll(heardAtTick.keySet());
        });
        List<Writer> writers;
        synchronized (this) {
            writers = posted.values().stream().map(each -> each.writer).toList();
        }
        writers.forEach(Writer::stillWaiting);
    }

    /** Ends every wait, now and from now on. */
    public void stop() {
        change(() -> stopped = true);
    }

    private void change(Runnable step) {
        List<Runnable> calls = new ArrayList<>();
        synchronized (this) {
            step.run();
            posted.values().removeIf(each -> !tend(each, calls));
            while (!waiting.isEmpty() && (stopped || waiting.getFirst().untilTick() <= ticks)) {
                Listener listener = waiting.removeFirst().listener();
                calls.add(() -> listener.answer(null));
            }
        }
        calls.forEach(Runnable::run);
    }

    /** Returns whether the statement stays on the board. */
    private boolean tend(Posted each, List<Runnable> calls) {
        if (each.worker != null && each.leasedUntilTick <= ticks) {
            each.worker = null;
            each.losses++;
        }
        Failure failure = failureOf(each);
        if (failure != null) {
            calls.add(() -> each.writer.fail(failure));
        } else if (each.worker == null && !waiting.isEmpty()) {
            Waiting chosen = waiting.removeFirst();
            lease(each, chosen.worker());
            calls.add(() -> chosen.listener().answer(each.statement));
        }
        return failure == null;
    }

    private @Nullable Failure failureOf(Posted each) {
        if (stopped) {
            return Failure.STOPPING;
        } else if (each.losses == MOST_LOSSES) {
            return Failure.WORKERS_LOST;
        }
        return each.worker == null && heardAtTick.isEmpty() && ticks >= START_TICKS ? Failure.NO_WORKER : null;
    }

    private void lease(Posted each, String worker) {
        each.worker = worker;
        each.leasedUntilTick = ticks + LEASE_TICKS;
    }
}
