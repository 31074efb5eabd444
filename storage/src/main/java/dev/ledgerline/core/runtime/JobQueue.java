package dev.ledgerline.core.runtime;

import dev.ledgerline.core.runtime.Cores.Priority;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Jobs waiting for a core: by priority, then first come first served. Thread-safe. */
final class JobQueue {
    /** One turn in this many starts its search below the top priority. */
    private static final int TURNS_PER_FAVOUR = 16;

    private final List<ArrayDeque<Runnable>> byPriority = Stream.of(Priority.values())
            .map(unused -> new ArrayDeque<Runnable>())
            .toList();
    private volatile boolean hasWaiting;
    private int size;
    private long turn;
    private boolean closed;

    /** Returns false once closed. */
    synchronized boolean add(Priority priority, Runnable job) {
        if (closed) {
            return false;
        }
        byPriority.get(rank(priority)).add(job);
        size++;
        hasWaiting = true;
        notify();
        return true;
    }

    boolean hasWaiting() {
        return hasWaiting;
    }

    /** Waits for a job. Returns null when the queue is closed and empty. */
    synchronized @Nullable Runnable take() throws InterruptedException {
        while (size == 0) {
            if (closed) {
                return null;
            }
            wait();
        }
        hasWaiting = --size > 0;
        int rank = firstRankOfThisTurn();
        while (byPriority.get(rank).isEmpty()) {
            rank = (rank + 1) % byPriority.size();
        }
        return byPriority.get(rank).poll();
    }

    synchronized void close() {
        closed = true;
        notifyAll();
    }

    private int firstRankOfThisTurn() {
        turn++;
        if (turn % TURNS_PER_FAVOUR != 0) {
            return 0;
        }
        return turn / TURNS_PER_FAVOUR % 2 == 0 ? 2 : 1;
    }

    private static int rank(Priority priority) {
        return switch (priority) {
            case URGENT -> 0;
            case BULK -> 1;
            case BACKGROUND -> 2;
        };
    }
}
