package dev.ledgerline.core.upkeep.checkpoint;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.replay.RootName;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.CorruptException;
import java.time.Duration;
import java.util.Deque;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the roots that a later checkpoint has passed over. Their tails have been folded since, as of later versions, so
 * each keeps its tail inline. No commit waits for them. Each term looks for those that an earlier one still owed, so a root
 * that can never be written is tried again and again, and a try must leave nothing in the store. Thread-safe.
 */
final class SkippedRoots {
    private static final Logger LOG = LoggerFactory.getLogger(SkippedRoots.class);
    private static final Duration RETRY_AFTER = Duration.ofSeconds(5);

    private static final Duration POLL = Duration.ofMillis(20);

    /** Writing or reading a root takes a few times its size, and any process has room for one of this much. */
    private static final long AFFORDABLE_BYTES = 8 << 20;

    private static final int PART_OF_MEMORY = 16;

    /** More than can be under way at a takeover. */
    private static final int CHECKPOINTS_LOOKED_AT = 128;

    private final TableLog table;
    private final Platform platform;
    private final Deque<Gap> waiting = new ConcurrentLinkedDeque<>();
    private final AtomicBoolean isWriting = new AtomicBoolean();
    private volatile Entry.@Nullable Fence lookedInTerm;
    private volatile long notBeforeNanos;

    /** The regular checkpoints from {@code first} and before {@code end}, none of which has a root. */
    private record Gap(long first, long end) {}

    SkippedRoots(TableLog table) {
        this.table = table;
        this.platform = table.storage().platform();
        this.notBeforeNanos = platform.nanoTime();
    }

    /** For a state that was written as a root although earlier checkpoints were due. */
    void passedOverBy(TableState root) {
        if (root.nextCheckpoint() < root.version()) {
            waiting.add(new Gap(root.nextCheckpoint(), root.version()));
        }
    }

    /** Like {@link #writeOldest}, on another thread. On a busy table a regular checkpoint is always due. */
    void beginOldest() {
        boolean mayBeOwed =
                !waiting.isEmpty() || !Objects.equals(table.head().peek().sequencer(), lookedInTerm);
        if (mayBeOwed && !isWriting.get()) {
            var unused = table.storage().resources().cores().submitBlocking(this::writeOldest);
        }
    }

    /** Returns whether there was one. One that fails is tried again later, and holds up no regular checkpoint. */
    boolean writeOldest() {
        if (!isWriting.compareAndSet(false, true)) {
            // The caller comes back at once, and the other write may take long.
            platform.sleep(POLL);
            return true;
        }
        try {
            return writeOldest(table.head().peek());
        } finally {
            isWriting.set(false);
        }
    }

    private boolean writeOldest(TableState head) {
        if (!head.exists() || platform.nanoTime() - notBeforeNanos < 0) {
            return false;
        }
        try {
            if (table.head().leads(head) && !Objects.equals(head.sequencer(), lookedInTerm)) {
                findGaps(head);
                lookedInTerm = head.sequencer();
            }
            Gap gap = waiting.peek();
            if (gap != null) {
                advance(gap, head);
            }
            return gap != null;
        } catch (LedgerlineException e) {
            LOG.warn("A checkpoint of {} failed, and is tried again: {}", table.name(), e.detail());
            notBeforeNanos = platform.nanoTime() + RETRY_AFTER.toNanos();
            return false;
        }
    }

    private void findGaps(TableState head) {
        long interval = head.definition().checkpointInterval();
        long end = head.upkeep().checkpointVersion();
        long oldest = Math.max(
                Math.max(head.oldestVersion(), head.upkeep().cleanup().thinnedVersion()),
                Math.max(1, end - CHECKPOINTS_LOOKED_AT * interval));
        if (roundUp(oldest, interval) >= end) {
            return;
        }
        Iterator<RootName> earlier =
                table.roots().atOrBefore(head.createdSlot(), end - 1).iterator();
        while (roundUp(oldest, interval) < end) {
            RootName root = earlier.hasNext() ? earlier.next() : null;
            long version = root == null || root.createdSlot() != head.createdSlot() ? 0 : root.version();
            Gap gap = new Gap(roundUp(Math.max(oldest, version + 1), interval), end);
            if (gap.first < end && !waiting.contains(gap)) {
                waiting.addFirst(gap);
            }
            end = version;
        }
    }

    private static long roundUp(long version, long interval) {
        return (version + interval - 1) / interval * interval;
    }

    /** What keeps one root from being written lies on the way to the later ones of its gap too. */
    private void advance(Gap gap, TableState head) {
        boolean goesOn = gap.first < head.oldestVersion() || tryWrite(gap.first, head);
        Gap rest = new Gap(gap.first + head.definition().checkpointInterval(), gap.end);
        if (waiting.remove(gap) && goesOn && rest.first < rest.end) {
            waiting.addFirst(rest);
        }
    }

    private boolean tryWrite(long version, TableState head) {
        try {
            TableState state = table.history().unfoldedAt(head, version);
            if (state == null || !mayBeRoot(state, head)) {
                return false;
            }
            table.roots().write(state);
            return true;
        } catch (CorruptException e) {
            LOG.warn("{} Passing over a checkpoint of {}.", e.detail(), table.name());
            return false;
        }
    }

    private boolean mayBeRoot(TableState state, TableState head) {
        long inlineBytes = state.layout()
                .runs()
                .filter(RunRef::isInline)
                .mapToLong(RunRef::bytes)
                .sum();
        long memoryBytes = table.storage().resources().memory().totalBytes();
        return !state.upkeep().hasDiverged()
                && state.slot() > head.upkeep().repairedSlot()
                && inlineBytes <= Math.max(AFFORDABLE_BYTES, memoryBytes / PART_OF_MEMORY);
    }
}
