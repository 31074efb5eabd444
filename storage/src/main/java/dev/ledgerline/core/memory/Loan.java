package dev.ledgerline.core.memory;

import java.util.function.LongConsumer;

/**
 * Heap that the {@link Cache} does without for a while. It is never refused, so it suits what is bounded in another
 * way: by a number of places, or by its owner's own limit. Thread-safe.
 */
public final class Loan implements AutoCloseable {
    private final LongConsumer lend;
    private long bytes;

    Loan(LongConsumer lend) {
        this.lend = lend;
    }

    public synchronized void resize(long newBytes) {
        if (newBytes != bytes) {
            lend.accept(newBytes - bytes);
            bytes = newBytes;
        }
    }

    @Override
    public void close() {
        resize(0);
    }
}
