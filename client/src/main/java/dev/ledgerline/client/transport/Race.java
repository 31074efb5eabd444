package dev.ledgerline.client.transport;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An attempt on the caller's thread, and at most one hedge: a copy sent to another coordinator when the first is slow.
 * The first goes on meanwhile, so a request that is slow everywhere loses nothing.
 */
final class Race {
    private final Request request;
    private final Hedging hedging;
    private final Thread caller = Thread.currentThread();
    private final Attempt first;

    // Guarded by this.
    private @Nullable Attempt hedge;
    private @Nullable Response hedgeReply;
    private boolean over;

    Race(Endpoint endpoint, Request request, Hedging hedging) {
        this.request = request;
        this.hedging = hedging;
        this.first = new Attempt(endpoint, request, this);
    }

    Attempt first() {
        return first;
    }

    Request request() {
        return request;
    }

    Hedging hedging() {
        return hedging;
    }

    Response run() throws IOException {
        Response reply = firstReply();
        if (request.isHedged() && reply.status() / 100 == 2) {
            hedging.answeredAfter(first.endpoint().nowNanos() - first.startedNanos());
        }
        return reply;
    }

    private Response firstReply() throws IOException {
        Response reply;
        try {
            reply = first.run();
        } catch (IOException e) {
            Response winner = end();
            if (winner == null) {
                throw e;
            }
            return winner;
        }
        Response winner = end();
        if (winner == null) {
            return reply;
        }
        reply.close();
        return winner;
    }

    private synchronized @Nullable Response end() {
        over = true;
        if (hedge != null && hedgeReply == null) {
            hedge.abort("another coordinator answered first");
        }
        return hedgeReply;
    }

    synchronized boolean wantsHedge() {
        return request.isHedged() && !over && hedge == null;
    }

    /** Where the reply came from. */
    synchronized Endpoint answerer() {
        return (hedge != null && hedgeReply != null ? hedge : first).endpoint();
    }

    synchronized boolean wasHedged() {
        return hedge != null;
    }

    synchronized boolean isAbandoned() {
        return !over && caller.isInterrupted();
    }

    /** Registers the hedge, and returns the blocking job that runs it. */
    synchronized Runnable hedgeAt(Endpoint other) {
        if (over) {
            return () -> {};
        }
        Attempt attempt = new Attempt(other, request, this);
        hedge = attempt;
        return () -> runHedge(attempt);
    }

    private void runHedge(Attempt attempt) {
        try {
            Response reply = attempt.run();
            if (reply.status() >= 500 || !win(attempt, reply)) {
                reply.close();
            }
        } catch (IOException lost) {
            // The first attempt decides.
        }
    }

    private synchronized boolean win(Attempt attempt, Response reply) {
        if (over) {
            return false;
        }
        hedgeReply = reply;
        long now = first.endpoint().nowNanos();
        // An overloaded coordinator answers its newest requests quickly too, but has no room.
        if (now - attempt.startedNanos() < attempt.startedNanos() - first.startedNanos()
                && !attempt.endpoint().isOverloaded()) {
            hedging.refund();
        }
        // In proportion, so that a pause for garbage collection costs a coordinator little of its share.
        first.endpoint().avoid(Standing.SLOW, Duration.ofNanos(2 * (now - first.startedNanos())));
        first.abort("another coordinator answered first");
        return true;
    }
}
