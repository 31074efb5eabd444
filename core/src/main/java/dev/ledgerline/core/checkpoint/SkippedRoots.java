package dev.ledgerline.core.checkpoint;

import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the roots that a later checkpoint has passed over. Their tails have been folded since, as of later versions, so
 * each keeps its tail inline. No commit waits for them. Thread-safe.
 */
final class SkippedRoots {
    private static final Logger LOG = LoggerFactory.getLogger(SkippedRoots.class);

    private final TableLog table;
    private final LongSupplier maxTailBytes;
    private final Queue<Skipped> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicInteger writers = new AtomicInteger();

    private record Skipped(long createdSlot, long version) {}

    SkippedRoots(TableLog table, LongSupplier maxTailBytes) {
        this.table = table;
        this.maxTailBytes = maxTailBytes;
    }

    /** For a state that was written as a root although earlier checkpoints were due. */
    void passedOverBy(TableState root) {
        int interval = root.definition().checkpointInterval();
        for (long version = root.nextCheckpoint(); version < root.version(); version += interval) {
            waiting.add(new Skipped(root.createdSlot(), version));
        }
    }

    /** Returns whether there was one. One that fails is not tried again, since reads only take longer without it. */
    boolean writeOldest() {
        Skipped next = waiting.poll();
        if (next == null) {
            return false;
        }
        writers.incrementAndGet();
        try {
            writeIfWanted(next);
            return true;
        } finally {
            writers.decrementAndGet();
        }
    }

    boolean isWriting() {
        return writers.get() > 0;
    }

    private void writeIfWanted(Skipped next) {
        TableState head = table.head().peek();
        if (head.exists() && head.createdSlot() == next.createdSlot() && next.version() >= head.oldestVersion()) {
            try {
                write(table.history().replayTo(head, next.version(), Set.of()), head);
            } catch (CorruptException e) {
                LOG.warn("{} Passing over a checkpoint of {}.", e.detail(), table.name());
            }
        }
    }

    private void write(TableState state, TableState head) {
        if (!state.upkeep().hasDiverged()
                && state.slot() > head.upkeep().repairedSlot()
                && state.layout().tailBytes() <= maxTailBytes.getAsLong()) {
            table.roots().write(state);
        }
    }
}
