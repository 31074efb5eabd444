package dev.ledgerline.server.http;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.memory.NoRoomException;
import dev.ledgerline.core.platform.Phase;
import dev.ledgerline.core.scan.IndexPending;
import dev.ledgerline.server.admission.Lane;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.EndPoint;
import org.jspecify.annotations.Nullable;

/**
 * Finds one request's steps their places. A step that cannot go on lets go of all that it holds, waits, and starts over:
 * for an index, or, if it only reads, for a place among the streams. Those places are few, and each may hold a reply of
 * any size. For one thread at a time.
 */
public final class Steps {
    /** Less than clients wait for a reply. */
    private static final Duration LONGEST_POSTPONEMENT = Duration.ofSeconds(20);

    /** Past this, a read that has found no memory is refused. */
    private static final Duration LONGEST_CROWDING = Duration.ofSeconds(40);

    private final Exchange exchange;
    private final long startNanos = System.nanoTime();
    final ClientWatch client;
    private final Queue<Runnable> releases = new ConcurrentLinkedQueue<>();
    private boolean onlyReads;
    private volatile Lane.@Nullable Place stream;

    Steps(Exchange exchange, EndPoint endPoint) {
        this.exchange = exchange;
        this.client = new ClientWatch(endPoint, () -> exchange.setHeader("Connection", "close"));
    }

    void bind(Route route) {
        onlyReads = Role.READ.includes(route.role());
    }

    boolean onlyReads() {
        return onlyReads;
    }

    void runIn(Lane lane, Runnable step) {
        exchange.trace().idleIn(Phase.QUEUE);
        lane.enter(
                exchange,
                place -> exchange.resume(() -> attempt(lane, step, () -> {
                    try (place) {
                        step.run();
                    }
                })));
    }

    private void runAsStream(Lane lane, Runnable step) {
        exchange.trace().idleIn(Phase.QUEUE);
        exchange.admission().streams().enter(exchange, place -> {
            stream = place;
            exchange.resume(() -> attempt(lane, step, step));
        });
    }

    private void attempt(Lane lane, Runnable step, Runnable placed) {
        try {
            placed.run();
        } catch (IndexPending pending) {
            exchange.forgetLaterHeader();
            leaveStreams();
            postpone(pending, () -> runIn(lane, step));
        } catch (NoRoomException crowded) {
            if (!onlyReads || (stream != null && System.nanoTime() - startNanos > LONGEST_CROWDING.toNanos())) {
                throw crowded;
            }
            exchange.forgetLaterHeader();
            leaveStreams();
            runAsStream(lane, step);
        } finally {
            for (Runnable release = releases.poll(); release != null; release = releases.poll()) {
                release.run();
            }
        }
    }

    /** Waits with no place and no thread, so that plans on other columns go on, and the cores build the index. */
    private void postpone(IndexPending pending, Runnable again) {
        exchange.trace().idleIn(Phase.INDEX);
        long leftNanos = LONGEST_POSTPONEMENT.toNanos() - (System.nanoTime() - startNanos);
        var unused = pending.built()
                .orTimeout(leftNanos, TimeUnit.NANOSECONDS)
                .whenComplete((built, late) -> exchange.attempt(late == null ? again : () -> exchange.refuse(pending)));
    }

    /** Begins a long wait with no place. If the client goes first, the request is ended and {@code forget} runs. */
    public void park(Runnable forget) {
        exchange.forgetLaterHeader();
        client.start(() -> {
            forget.run();
            exchange.refuse(
                    LedgerlineException.badRequest("The client closed its side of the connection, which ends a wait."));
        });
    }

    /** Returns false if the request has ended. */
    public boolean unpark() {
        return client.stop();
    }

    /** Runs {@code release}, which may be repeated, when this step ends, or with the request if that keeps its place. */
    public void holdDuringStep(Runnable release) {
        releases.add(release);
        exchange.own(release::run);
    }

    boolean isStream() {
        return stream != null;
    }

    /** Takes a place among the streams until the reply has ended, or else has the step start over with one. */
    void requireStream() {
        if (stream == null) {
            stream = exchange.admission().streams().tryEnter(exchange);
        }
        if (stream == null) {
            throw new NoRoomException(
                    "The coordinator is overloaded: its memory for replies is full. Try again, or use another coordinator.");
        }
    }

    void leaveStreams() {
        Lane.Place held = stream;
        stream = null;
        if (held != null) {
            held.close();
        }
    }
}
