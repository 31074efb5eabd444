package dev.ledgerline.bench.load;

import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.model.Fingerprint;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/**
 * Fingerprints the pieces of one plan on other threads while more arrive. One thread decodes more slowly than a
 * coordinator sends, and would be what the benchmark measured.
 */
final class Pieces {
    private static final int MOST_WAITING = 64;

    /** A small plan has no more. Its reader decodes them once the plan has arrived, and wakes no other thread. */
    private static final int LEFT_TO_THE_READER = 8;

    private static final Threads DECODERS =
            new Threads("plan-decoder", Runtime.getRuntime().availableProcessors());

    private final Deque<FutureTask<Fingerprint>> waiting = new ArrayDeque<>();
    private Fingerprint sum = Fingerprint.EMPTY;

    void add(Callable<Fingerprint> piece) {
        if (waiting.size() == MOST_WAITING) {
            takeOldest();
        }
        waiting.add(new FutureTask<>(piece));
        if (waiting.size() > LEFT_TO_THE_READER) {
            var unused = DECODERS.run(waiting.getLast());
        }
    }

    Fingerprint sum() {
        while (!waiting.isEmpty()) {
            takeOldest();
        }
        return sum;
    }

    private void takeOldest() {
        waiting.element().run();
        sum = sum.plus(Threads.await(waiting.remove()));
    }
}
