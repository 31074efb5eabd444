package dev.ledgerline.delta.importer;

import dev.ledgerline.core.runtime.Cores;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs batches of requests two at a time, so that a batch's slowest request does not leave the connections idle, and the
 * caller can prepare a third. Not thread-safe.
 */
final class Overlapping implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Overlapping.class);
    private static final int AT_ONCE = 2;

    private final Cores cores;
    private final Deque<Future<Runnable>> running = new ArrayDeque<>();

    Overlapping(Cores cores) {
        this.cores = cores;
    }

    /** @param batch returns what is left to do, which a later call of this object does on its own thread */
    void start(Callable<Runnable> batch) {
        finishAllBut(AT_ONCE - 1);
        running.add(cores.submitBlocking(batch));
    }

    void finish() {
        finishAllBut(0);
    }

    /** After a failure no batch is left running, so none stores anything once its table is dropped. */
    private void finishAllBut(int count) {
        try {
            while (running.size() > count) {
                Cores.await(running.remove()).run();
            }
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    /** Waits for those that still run, whose outcome no longer matters. */
    @Override
    public void close() {
        while (!running.isEmpty()) {
            try {
                Cores.await(running.remove());
            } catch (RuntimeException secondary) {
                LOG.debug("A batch failed after the import had: {}", secondary.toString());
            }
        }
    }
}
