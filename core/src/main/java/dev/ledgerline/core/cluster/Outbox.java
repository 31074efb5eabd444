package dev.ledgerline.core.cluster;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.runtime.Phase;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.runtime.Trace;
import dev.ledgerline.core.sequence.NotSequencerException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The small commits that this process passes on to the sequencer of one term. They go many to a call, and only as fast as
 * the sequencer answers, so a backlog waits here and costs it nothing. A commit needs no thread while it waits, and is
 * refused here only if it has not been sent. Thread-safe.
 */
final class Outbox {
    static final int MOST_CALLS = 16;
    static final int MOST_COMMITS = 64;
    static final int MOST_BYTES = 512 << 10;

    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** Calls that are not full are spread over the time of one, or they would all leave together and then none. */
    private static final int CALLS_PER_ROUND_TRIP = 8;

    private static final Duration LONGEST_GAP = Duration.ofMillis(15);

    private final long term;
    private final Platform platform;
    private final Function<List<byte[]>, Pending<List<Reply>>> line;

    // Guarded by this.
    private final Deque<Waiter> waiting = new ArrayDeque<>();
    private long waitingBytes;
    private int calls;
    private boolean isGathering;
    private long lastSentNanos;
    private long gapNanos;

    private final class Waiter {
        /** Dropped once it is sent, or it would outlive a collection. */
        byte[] message;

        final long sinceNanos = platform.nanoTime();
        final CompletableFuture<Boolean> smooth = new CompletableFuture<>();
        final Semaphore left = new Semaphore(0);
        volatile @Nullable Pending<Reply> reply;

        Waiter(byte[] message) {
            this.message = message;
        }

        byte[] takeMessage() {
            byte[] taken = message;
            message = new byte[0];
            return taken;
        }

        void leave(Pending<Reply> outcome) {
            reply = outcome;
            left.release();
            var unused = outcome.smooth().thenAccept(smooth::complete);
        }

        Reply await() {
            Pending<Reply> outcome = reply;
            while (outcome == null) {
                Duration time = PATIENCE.minusNanos(platform.nanoTime() - sinceNanos);
                if ((time.isNegative() || Thread.currentThread().isInterrupted()) && withdraw(this)) {
                    throw LedgerlineException.busy(
                            "The table gets more writes than its sequencer can take. Nothing was written. Try again.");
                }
                Trace.get(Phase.TURN, () -> platform.acquire(left, time.isNegative() ? PATIENCE : time.plusMillis(1)));
                outcome = reply;
            }
            return outcome.finish();
        }
    }

    /** @param line makes one call, which has a reply for each message, and which any number of threads may finish */
    Outbox(long term, Platform platform, Function<List<byte[]>, Pending<List<Reply>>> line) {
        this.term = term;
        this.platform = platform;
        this.line = line;
    }

    long term() {
        return term;
    }

    Pending<Reply> send(byte[] message) {
        Waiter waiter = new Waiter(message);
        List<Waiter> batch;
        synchronized (this) {
            waiting.add(waiter);
            waitingBytes += message.length;
            batch = calls < MOST_CALLS && nanosUntilNext() <= 0 ? take() : List.of();
        }
        call(batch);
        return new Pending<>(waiter.smooth, waiter::await);
    }

    private long nanosUntilNext() {
        boolean isFull = waiting.size() >= MOST_COMMITS || waitingBytes >= MOST_BYTES;
        return calls == 0 || isFull ? 0 : lastSentNanos + gapNanos - platform.nanoTime();
    }

    private List<Waiter> take() {
        List<Waiter> batch = new ArrayList<>();
        for (long bytes = 0; !waiting.isEmpty() && batch.size() < MOST_COMMITS && bytes < MOST_BYTES; ) {
            Waiter next = waiting.remove();
            batch.add(next);
            bytes += next.message.length;
            waitingBytes -= next.message.length;
        }
        calls++;
        lastSentNanos = platform.nanoTime();
        return batch;
    }

    /** Must follow every change that could let another call begin. */
    private void goOn() {
        synchronized (this) {
            if (isGathering || waiting.isEmpty() || calls >= MOST_CALLS) {
                return;
            }
            isGathering = true;
        }
        platform.start(this::gather);
    }

    private void gather() {
        List<Waiter> batch;
        try {
            long leftNanos;
            synchronized (this) {
                leftNanos = nanosUntilNext();
            }
            if (leftNanos > 0) {
                platform.sleep(Duration.ofNanos(leftNanos));
            }
        } finally {
            synchronized (this) {
                isGathering = false;
                batch = !waiting.isEmpty() && calls < MOST_CALLS && nanosUntilNext() <= 0 ? take() : List.of();
            }
            call(batch);
        }
    }

    private void call(List<Waiter> batch) {
        goOn();
        if (batch.isEmpty()) {
            return;
        }
        long startNanos = platform.nanoTime();
        Pending<List<Reply>> replies = Pending.begin(
                () -> line.apply(batch.stream().map(Waiter::takeMessage).toList()));
        var unused = replies.smooth().thenAccept(isSmooth -> {
            end(isSmooth, platform.nanoTime() - startNanos);
        });
        for (int i = 0; i < batch.size(); i++) {
            int index = i;
            batch.get(i).leave(replies.map(all -> all.get(index)));
        }
    }

    /** After trouble, those who wait go back to their senders, who judge the sequencer anew before they try again. */
    private void end(boolean isSmooth, long tookNanos) {
        List<Waiter> sentBack = new ArrayList<>();
        synchronized (this) {
            calls--;
            gapNanos = Math.min(LONGEST_GAP.toNanos(), tookNanos / CALLS_PER_ROUND_TRIP);
            if (!isSmooth) {
                sentBack.addAll(waiting);
                waiting.clear();
                waitingBytes = 0;
            }
        }
        sentBack.forEach(waiter -> waiter.leave(Pending.blocking(() -> {
            throw new NotSequencerException();
        })));
        goOn();
    }

    private synchronized boolean withdraw(Waiter waiter) {
        boolean isWithdrawn = waiting.remove(waiter);
        waitingBytes -= isWithdrawn ? waiter.message.length : 0;
        return isWithdrawn;
    }
}
