package dev.ledgerline.core.verify;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import dev.ledgerline.core.runtime.Cores;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** The threads and the memory with which a verification reads runs. */
record Readers(Resources resources) {
    /** A step's values, and the blocks that they are decoded from. */
    private static final long READER_BYTES = 20L << 17;

    /** Uses as many cores as there is memory for, within half of the share, so that compaction can go on beside it. */
    <T> void forEach(List<T> items, Consumer<T> reader) {
        if (items.isEmpty()) {
            return;
        }
        Cores cores = resources.cores();
        MemoryBudget budget = resources.memory();
        long mostBytes = budget.shareBytes(Use.MAINTENANCE) / 2;
        long readerBytes = Math.min(READER_BYTES, mostBytes);
        try (Reservation memory = budget.reserve(Use.MAINTENANCE, "verifying a table", readerBytes)) {
            int readers = (int) Math.min(Math.min(cores.count(), items.size()), mostBytes / readerBytes);
            while (!memory.tryResize(readers * readerBytes)) {
                readers--;
            }
            Queue<T> unread = new ConcurrentLinkedQueue<>(items);
            // Readers run for long, so they stay off the pool that serves plans.
            cores.forEachBlocking(readers, unused -> {
                for (T item = unread.poll(); item != null; item = unread.poll()) {
                    reader.accept(item);
                }
            });
        }
    }
}
