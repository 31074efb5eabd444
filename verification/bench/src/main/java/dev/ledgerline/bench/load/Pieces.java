package dev.ledgerline.bench.load;

import dev.ledgerline.bench.Threads;
import dev.ledgerline.bench.model.Fingerprint;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;

/**
 * Fingerprints the pieces of one plan on other threads while more arrive. One thread decodes more slowly than a
 * coordinator sends, and would be what the benchmark measured.
 */
final class Pieces {
    private static final int MOST_WAITING = 64;
    private static final Threads DECODERS =
            new Threads("plan-decoder", Runtime.getRuntime().availableProcessors());

    private final Deque<Future<Fingerprint>> waiting = new ArrayDeque<>();
    private Fingerprint sum = Fingerprint.EMPTY;

    void add(Callable<Fingerprint> piece) {
        if (waiting.size() == MOST_WAITING) {
            takeOldest();
        }
        waiting.add(DECODERS.submit(piece));
    }

    Fingerprint sum() {
        while (!waiting.isEmpty()) {
            takeOldest();
        }
        return sum;
    }

    private void takeOldest() {
        sum = sum.plus(Threads.await(waiting.remove()));
    }
}
