package dev.ledgerline.core.log.replay;

import dev.ledgerline.core.log.Cleanup;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotSearch;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where the stored log begins, if that is above the floor that it announces. A bucket that is set back to an earlier
 * time has that time's floor, but not what cleanup has deleted since. Thread-safe.
 */
final class LogStart {
    private static final Logger LOG = LoggerFactory.getLogger(LogStart.class);
    private static final int SLOTS_LISTED = 1000;

    private final Log log;
    private final Roots roots;
    private final AtomicReference<@Nullable RootName> found = new AtomicReference<>();

    LogStart(Log log, Roots roots) {
        this.log = log;
        this.roots = roots;
    }

    /** {@code head} with the floor at which the log has been found to begin. */
    TableState applyTo(TableState head) {
        RootName root = found.get();
        if (root == null
                || root.createdSlot() != head.createdSlot()
                || root.slot() <= head.firstSlot()
                || root.slot() > head.slot()) {
            return head;
        }
        Cleanup logged = head.upkeep().cleanup();
        return head.withUpkeep(head.upkeep()
                .announced(new Cleanup(logged.horizonSlot(), root.slot(), root.version(), logged.thinnedVersion())));
    }

    /** Whether the log has been found to begin after a version that had not expired by {@code cutoffMillis}. */
    boolean isTooLate(TableState head, long cutoffMillis) {
        TableState kept = applyTo(head);
        return kept.firstSlot() > head.firstSlot()
                && !hadExpired(
                        cutoffMillis, kept.firstSlot(), kept.upkeep().cleanup().floorVersion(), head);
    }

    void forget() {
        found.set(null);
    }

    /**
     * Moves up to the first root from {@code lostSlot} on, if all before it has expired by {@code cutoffMillis} or
     * looks cleaned up, as under a shorter retention. Any other loss is damage, and stays so.
     */
    void movePast(long lostSlot, TableState head, long cutoffMillis) {
        long firstSlot = applyTo(head).firstSlot();
        List<RootName> oldestFirst = new ArrayList<>(roots.newestFirst()
                .takeWhile(root -> root.slot() >= firstSlot)
                .filter(root -> root.createdSlot() == head.createdSlot() && root.slot() <= head.slot())
                .toList());
        Collections.reverse(oldestFirst);
        Optional<RootName> start = oldestFirst.stream()
                .limit(1)
                .filter(root -> root.slot() > lostSlot && isSwept(firstSlot, root.slot()))
                .findFirst()
                .or(() -> oldestFirst.stream()
                        .filter(root -> root.slot() > lostSlot)
                        .flatMap(root -> read(root).stream())
                        .takeWhile(root -> root.timeMillis() < cutoffMillis || isGivenUp(root.version(), head))
                        .filter(root -> hadExpired(cutoffMillis, root.slot(), root.version(), head))
                        .map(RootName::of)
                        .findFirst());
        start.filter(root -> root.slot() > firstSlot).ifPresent(root -> {
            found.accumulateAndGet(root, (old, next) -> old == null || old.slot() < next.slot() ? next : old);
            LOG.info("The log of table {} is kept from version {} on.", head.id(), root.version() + 1);
        });
    }

    /** Cleanup leaves the fences, of which slot 0 is one, and nothing else. A single absent slot shows no such work. */
    private boolean isSwept(long from, long to) {
        try {
            List<Long> left = log.listing().list(from, SLOTS_LISTED).stream()
                    .filter(slot -> slot < to)
                    .toList();
            return left.size() < Math.min(SLOTS_LISTED, to - from - 1)
                    && left.stream().map(log::require).allMatch(Slot::isFence)
                    && log.read(0) != null;
        } catch (CorruptException e) {
            return false;
        }
    }

    /** Whether the log says that {@code version} has expired, whatever the retention is now. */
    private static boolean isGivenUp(long version, TableState head) {
        return version < head.upkeep().vacuumedVersion();
    }

    private boolean hadExpired(long cutoffMillis, long slot, long version, TableState head) {
        if (isGivenUp(version, head)) {
            return true;
        }
        try {
            long next = SlotSearch.firstReaching(log, slot, head.slot(), Slot::version, version + 1);
            return next <= head.slot() && log.require(next).timeMillis() < cutoffMillis;
        } catch (CorruptException e) {
            return false;
        }
    }

    private Optional<TableState> read(RootName root) {
        try {
            return Optional.of(roots.readStored(root));
        } catch (CorruptException e) {
            return Optional.empty();
        }
    }
}
