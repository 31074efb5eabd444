package dev.ledgerline.core.io;

import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Semaphore;

/**
 * Bounds the calls in flight. A class may begin one only while fewer than its limit are under way, so the top of the
 * range is reserved for the log, and the middle for the foreground. Waiting calls go by class, then by arrival.
 * Thread-safe.
 */
final class Connections {
    private record Waiter(IoClass ioClass, long arrival, Semaphore granted) {}

    private final Platform platform;
    private final int most;
    private final PriorityQueue<Waiter> waiting =
            new PriorityQueue<>(Comparator.comparing(Waiter::ioClass).thenComparingLong(Waiter::arrival));
    private int inFlight;
    private long arrivals;

    Connections(Platform platform, int most) {
        this.platform = platform;
        this.most = most;
    }

    int most() {
        return most;
    }

    /** Waits for up to the class's deadline. */
    void take(IoClass ioClass) {
        Waiter waiter;
        synchronized (this) {
            if (tryTake(ioClass)) {
                return;
            }
            waiter = new Waiter(ioClass, arrivals++, new Semaphore(0));
            waiting.add(waiter);
        }
        if (!platform.acquire(waiter.granted, ioClass.deadline()) && withdraw(waiter)) {
            throw new NoAnswerException("too many other calls were waiting for the store");
        }
    }

    /** Passes nobody of its own or a higher class, since those wait only while their limit is reached. */
    synchronized boolean tryTake(IoClass ioClass) {
        boolean free = inFlight < limitOf(ioClass);
        inFlight += free ? 1 : 0;
        return free;
    }

    synchronized void release() {
        inFlight--;
        if (!waiting.isEmpty() && tryTake(waiting.element().ioClass)) {
            waiting.remove().granted.release();
        }
    }

    synchronized int waiting() {
        return waiting.size();
    }

    /** Returns false if it has been given a connection meanwhile. */
    private synchronized boolean withdraw(Waiter waiter) {
        return waiting.remove(waiter);
    }

    private int limitOf(IoClass ioClass) {
        return switch (ioClass) {
            case LOG -> most;
            case FOREGROUND -> most * 5 / 8;
            case FILL_AHEAD, UPKEEP -> most * 3 / 8;
        };
    }
}
