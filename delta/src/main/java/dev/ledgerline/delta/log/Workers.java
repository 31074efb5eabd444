package dev.ledgerline.delta.log;

import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.memory.Reservation;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Works through the files of a log on as many cores as the budget has buffers for. */
public final class Workers {
    private static final long WANTED_BYTES = 16 << 20;

    private final Resources resources;
    private final int count;

    public Workers(Resources resources) {
        this.resources = resources;
        long affordable = resources.memory().shareBytes(Use.MAINTENANCE) / WANTED_BYTES;
        count = (int) Math.max(1, Math.min(resources.cores().count(), affordable));
    }

    /** What each worker may hold. */
    public long bytesEach() {
        return Math.min(resources.memory().shareBytes(Use.MAINTENANCE) / count, 4 * WANTED_BYTES);
    }

    /** Each worker draws numbers below {@code jobs} until it gets -1, which comes early once another has failed. */
    @SuppressWarnings("try")
    public void run(int jobs, Consumer<IntSupplier> worker) {
        AtomicInteger next = new AtomicInteger();
        IntSupplier draw = () -> {
            int job = next.getAndIncrement();
            return job < jobs ? job : -1;
        };
        try (Reservation memory = resources.memory().reserve(Use.MAINTENANCE, "a Delta log", count * bytesEach())) {
            resources.cores().forEachBlocking(count, unused -> {
                try {
                    worker.accept(draw);
                } finally {
                    next.set(jobs);
                }
            });
        }
    }
}
