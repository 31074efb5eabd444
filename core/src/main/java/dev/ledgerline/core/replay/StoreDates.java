package dev.ledgerline.core.replay;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.store.Store;

/** When things reached the store, by its own dates. A commit's date is earlier if its writer stood still. Thread-safe. */
public record StoreDates(Store logFolder) {
    /** S3 tells whole seconds. */
    public static final long RESOLUTION_MILLIS = 1000;

    /** The later of a slot's own date and the store's, unless that lies after {@code nowMillis} and so is wrong. */
    long of(Log log, Slot slot, long nowMillis) {
        long storedMillis = logFolder.storedMillis(log.nameOf(slot.number())).orElse(Long.MIN_VALUE);
        boolean isLate = storedMillis > slot.timeMillis() + RESOLUTION_MILLIS
                && storedMillis <= nowMillis + 2 * RESOLUTION_MILLIS
                && reachBackTo(slot.timeMillis());
        return isLate ? storedMillis : slot.timeMillis();
    }

    /** False if the table has been copied since, which dates every object anew. The log's first slot is never deleted. */
    public boolean reachBackTo(long timeMillis) {
        return logFolder.storedMillis(SlotName.ofFence(0).objectName()).orElse(Long.MAX_VALUE)
                <= timeMillis + RESOLUTION_MILLIS;
    }
}
