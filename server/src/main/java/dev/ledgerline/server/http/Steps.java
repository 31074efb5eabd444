package dev.ledgerline.server.http;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.MemberList;
import dev.ledgerline.core.memory.NoRoomException;
import dev.ledgerline.core.plan.IndexPending;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.RequestContext;
import dev.ledgerline.server.admission.BufferBudget;
import dev.ledgerline.server.admission.Lane;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.eclipse.jetty.io.EndPoint;
import org.jspecify.annotations.Nullable;

/**
 * Finds one request's steps their places. A step that cannot go on lets go of all that it holds, waits, and starts over:
 * for an index, or, if it only reads, for a place among the streams. Those places are few, and each may hold a reply of
 * any size. For one thread at a time.
 */
public final class Steps implements RequestContext {
    /** Less than clients wait for a reply. */
    private static final Duration LONGEST_POSTPONEMENT = Duration.ofSeconds(20);

    /** Past this, a read that has found no memory is refused. */
    private static final Duration LONGEST_CROWDING = Duration.ofSeconds(40);

    /** Says how long after the request's arrival it may still be started. */
    static final String TIMEOUT_HEADER = "Ledgerline-Timeout-Ms";

    /** Until then nobody looks, so a client that only stops sending after its request is served like any other. */
    static final Duration UNWATCHED_WAIT = Duration.ofMillis(500);
    /** From here on, a write takes a place to see its time limit kept, which holds new ones back. A takeover's backlog must not. */
    private static final Duration SLOW_WRITE = Duration.ofSeconds(3);

    /** Its look-ups, its ticket and its call to the sequencer. */
    private static final int WAITING_WRITE_BYTES = 16 << 10;

    private final Exchange exchange;
    private final long startNanos = System.nanoTime();
    final ClientWatch client;
    private final Queue<Runnable> releases = new ConcurrentLinkedQueue<>();
    private boolean onlyReads;
    private @Nullable Duration timeout;
    private @Nullable Long firstQueuedNanos;
    private boolean keptWaiting;
    private boolean isChargedForWaiting;
    private volatile Lane.@Nullable Place stream;

    Steps(Exchange exchange, EndPoint endPoint) {
        this.exchange = exchange;
        this.client = new ClientWatch(endPoint, () -> exchange.setHeader("Connection", "close"));
    }

    void bind(Route route) {
        onlyReads = Role.READ.includes(route.role());
        String millis = exchange.header(TIMEOUT_HEADER);
        if (millis != null) {
            if (!millis.matches("[1-9][0-9]{0,17}")) {
                throw LedgerlineException.badRequest(TIMEOUT_HEADER
                        + " takes a positive number of milliseconds, such as 2000, not '" + millis + "'.");
            }
            timeout = Duration.ofMillis(Long.parseLong(millis));
        }
    }

    boolean onlyReads() {
        return onlyReads;
    }

    void runIn(Lane lane, Runnable step) {
        enqueue(
                lane,
                place -> exchange.resume(() -> attempt(lane, step, () -> {
                    try (place) {
                        dropIfAbandoned(lane);
                        step.run();
                    }
                })));
    }

    void moveTo(Lane lane, Runnable step) {
        enqueue(lane, place -> {
            exchange.own(place);
            exchange.resume(() -> {
                dropIfAbandoned(lane);
                step.run();
            });
        });
    }

    private void runAsStream(Lane lane, Runnable step) {
        Lane streams = exchange.admission().streams();
        enqueue(streams, place -> {
            stream = place;
            exchange.resume(() -> {
                dropIfAbandoned(streams);
                attempt(lane, step, step);
            });
        });
    }

    private void enqueue(Lane lane, Consumer<Lane.Place> admitted) {
        exchange.trace().idleIn(Phase.QUEUE);
        String waited = firstQueuedNanos == null ? exchange.header(MemberList.WAITED_HEADER) : null;
        if (waited != null && waited.matches("[0-9]{1,12}")) {
            lane.noteRepeat(Duration.ofMillis(Long.parseLong(waited)));
        }
        long sinceNanos = firstQueuedNanos == null ? System.nanoTime() : firstQueuedNanos;
        firstQueuedNanos = sinceNanos;
        lane.enter(exchange, place -> {
            keptWaiting = System.nanoTime() - sinceNanos > UNWATCHED_WAIT.toNanos();
            admitted.accept(place);
        });
    }

    /** The time since the request first asked for a place. */
    public Duration sinceQueued() {
        return firstQueuedNanos == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - firstQueuedNanos);
    }

    @Override
    public @Nullable Duration timeLeft() {
        return timeout == null ? null : timeout.minusNanos(System.nanoTime() - startNanos);
    }

    @Override
    public String account() {
        return exchange.client();
    }

    @Override
    public boolean hasClientLeft() {
        return System.nanoTime() - startNanos > UNWATCHED_WAIT.toNanos()
                && !exchange.body().isOutstanding()
                && client.readsEnd();
    }

    /** Throws if nobody waits for the answer. Only for a request that has a place in {@code lane} and has written nothing. */
    public void dropIfAbandoned(Lane lane) {
        String cause = null;
        Duration left = timeLeft();
        if (left != null && left.isNegative()) {
            cause = "its " + TIMEOUT_HEADER + " had passed";
        } else if (keptWaiting && hasClientLeft()) {
            cause = "the client had closed its side of the connection";
        }
        if (cause != null) {
            lane.noteAbandoned();
            throw LedgerlineException.busy("By this request's turn in the '" + lane.name() + "' lane, " + cause
                    + ". Nothing was written. Try again, or use another coordinator.");
        }
    }

    private void attempt(Lane lane, Runnable step, Runnable placed) {
        try {
            placed.run();
        } catch (IndexPending pending) {
            exchange.forgetLaterHeaders();
            leaveStreams();
            postpone(pending, () -> runIn(lane, step));
        } catch (NoRoomException crowded) {
            if (!onlyReads || (stream != null && System.nanoTime() - startNanos > LONGEST_CROWDING.toNanos())) {
                throw crowded;
            }
            exchange.forgetLaterHeaders();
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

    /**
     * Ends a step by waiting for a write, with no place and no thread if there is memory for that. A write that is slow
     * or needs more work goes on in {@code lane}.
     *
     * @param bodyBytes the size of what the write was made from, by which its memory is counted
     * @param then must not block
     */
    public <T> void await(Pending<T> write, int bodyBytes, Lane lane, Consumer<T> then) {
        if (write.smooth().isDone() || !hasMemoryToWait(bodyBytes)) {
            then.accept(write.finish());
            return;
        }
        Runnable finish = () -> write.advance(then, repeat -> await(repeat, bodyBytes, lane, then));
        exchange.trace().idleIn(Phase.TURN);
        var unused = write.smooth()
                .copy()
                .completeOnTimeout(false, SLOW_WRITE.toNanos(), TimeUnit.NANOSECONDS)
                .thenAccept(smooth -> {
                    if (smooth) {
                        exchange.attempt(finish);
                    } else {
                        lane.reenter(
                                new BegunWrite(exchange, finish),
                                place -> exchange.resume(() -> {
                                    try (place) {
                                        finish.run();
                                    }
                                }));
                    }
                });
    }

    /** Like {@link #await}, for a client's write. Too many of those under way keep new ones waiting in {@code lane}. */
    public <T> void awaitHoldingOthersBack(Pending<T> write, int bodyBytes, Lane lane, Consumer<T> then) {
        Consumer<Duration> end = lane.beginWrite(exchange);
        exchange.own(() ->
                end.accept(Duration.ofNanos(exchange.trace().nanosByPhase().getOrDefault(Phase.WRITE, 0L))));
        await(write, bodyBytes, lane, then);
    }

    private boolean hasMemoryToWait(int bodyBytes) {
        if (!isChargedForWaiting) {
            BufferBudget.Account memory =
                    exchange.own(exchange.admission().bodies().open(exchange));
            isChargedForWaiting = memory.tryChargeSpare(WAITING_WRITE_BYTES + bodyBytes / 2);
        }
        return isChargedForWaiting;
    }

    /** Begins a long wait with no place. If the client goes first, the request is ended and {@code forget} runs. */
    public void park(Runnable forget) {
        exchange.forgetLaterHeaders();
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
