package dev.ledgerline.server.http;

import java.io.IOException;
import java.time.Duration;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.BufferUtil;
import org.jspecify.annotations.Nullable;

/**
 * Notices that the client of a waiting request has gone. Jetty does not read from a connection while its request is
 * open, so nothing else would. Thread-safe, and never blocks.
 */
final class ClientWatch {
    /** A full in-flight limit asks after every waiter for each newcomer, and a look is a system call. */
    private static final Duration LOOKS_APART = Duration.ofMillis(150);

    private final EndPoint endPoint;
    private final Runnable closeAfterReply;

    // Guarded by this.
    private @Nullable Runnable whenGone;
    private boolean gone;
    private long nextLookNanos;

    ClientWatch(EndPoint endPoint, Runnable closeAfterReply) {
        this.endPoint = endPoint;
        this.closeAfterReply = closeAfterReply;
    }

    /** Until {@link #stop}, the request counts as stalled once its client has gone, and is then ended by {@code end}. */
    synchronized void start(Runnable end) {
        whenGone = end;
        nextLookNanos = System.nanoTime();
    }

    /** Returns false if the request has been ended, so that the caller must leave it alone. */
    boolean stop() {
        return take() != null;
    }

    synchronized boolean hasGone() {
        if (whenGone != null && !gone && System.nanoTime() - nextLookNanos >= 0) {
            nextLookNanos = System.nanoTime() + LOOKS_APART.toNanos();
            gone = readsEnd();
        }
        return whenGone != null && gone;
    }

    /** Ends the request if it is still waiting, and says whether it was. */
    boolean end() {
        Runnable end = take();
        if (end != null) {
            end.run();
        }
        return end != null;
    }

    private synchronized @Nullable Runnable take() {
        Runnable end = whenGone;
        whenGone = null;
        return end;
    }

    /**
     * Looks once. The request's body must have been read, since a look takes bytes. A client that has sent its next
     * request already loses that one's start, so it is told to connect again.
     */
    synchronized boolean readsEnd() {
        try {
            int count = endPoint.fill(BufferUtil.allocate(64));
            if (count > 0) {
                closeAfterReply.run();
            }
            return count < 0;
        } catch (IOException reset) {
            return true;
        }
    }
}
