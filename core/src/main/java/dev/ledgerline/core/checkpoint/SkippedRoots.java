package dev.ledgerline.core.checkpoint;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import java.time.Duration;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the roots that a later checkpoint has passed over. Their tails have been folded since, as of later versions, so
 * each keeps its tail inline. No commit waits for them. Thread-safe.
 */
final class SkippedRoots {
    private static final Logger LOG = LoggerFactory.getLogger(SkippedRoots.class);
    private static final Duration RETRY_AFTER = Duration.ofSeconds(5);

    /** Writing or reading a root takes a few times its size, and any process has room for one of this much. */
    private static final long AFFORDABLE_BYTES = 8 << 20;

    private static final int PART_OF_MEMORY = 16;

    private final TableLog table;
    private final Platform platform;
    private final Deque<Skipped> waiting = new ConcurrentLinkedDeque<>();

    private record Skipped(long version, long notBeforeNanos) {}

    SkippedRoots(TableLog table) {
        this.table = table;
        this.platform = table.storage().platform();
    }

    /** For a state that was written as a root although earlier checkpoints were due. */
    void passedOverBy(TableState root) {
        int interval = root.definition().checkpointInterval();
        for (long version = root.nextCheckpoint(); version < root.version(); version += interval) {
            waiting.add(new Skipped(version, platform.nanoTime()));
        }
    }

    /** Returns whether there was one. One that fails is tried again later, and holds up no regular checkpoint. */
    boolean writeOldest() {
        Skipped next = waiting.poll();
        if (next == null) {
            return false;
        } else if (platform.nanoTime() - next.notBeforeNanos() < 0) {
            waiting.addFirst(next);
            return false;
        }
        try {
            writeIfWanted(next);
            return true;
        } catch (LedgerlineException e) {
            LOG.warn("A checkpoint of {} failed, and is tried again: {}", table.name(), e.detail());
            waiting.addFirst(new Skipped(next.version(), platform.nanoTime() + RETRY_AFTER.toNanos()));
            return false;
        }
    }

    private void writeIfWanted(Skipped next) {
        TableState head = table.head().peek();
        if (head.exists() && next.version() >= head.oldestVersion()) {
            try {
                write(table.history().replayTo(head, next.version(), Set.of()), head);
            } catch (CorruptException e) {
                LOG.warn("{} Passing over a checkpoint of {}.", e.detail(), table.name());
            }
        }
    }

    private void write(TableState state, TableState head) {
        long inlineBytes = state.layout()
                .runs()
                .filter(RunRef::isInline)
                .mapToLong(RunRef::bytes)
                .sum();
        long memoryBytes = table.storage().resources().memory().totalBytes();
        if (!state.upkeep().hasDiverged()
                && state.slot() > head.upkeep().repairedSlot()
                && inlineBytes <= Math.max(AFFORDABLE_BYTES, memoryBytes / PART_OF_MEMORY)) {
            table.roots().write(state);
        }
    }
}
