package dev.ledgerline.core.log.replay;

import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.log.Slot;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.store.RetentionClock;
import dev.ledgerline.core.store.Store;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** When things reached the store, by its own dates. A commit's date is earlier if its writer stood still. Thread-safe. */
public record StoreDates(Store logFolder, RetentionClock clock) {
    /** S3 tells whole seconds. */
    public static final long RESOLUTION_MILLIS = 1000;

    /**
     * The later of a slot's own date and the store's. A slot counts only once those that were in flight before it have landed
     * too, so one that is still awaited is dated now. A date after {@code nowMillis} is wrong, and passed over.
     */
    long of(Log log, Slot slot, long nowMillis) {
        if (LongStream.rangeClosed(slot.lastConfirmed() + 1, slot.number()).anyMatch(log::hasStandIn)) {
            return Math.max(nowMillis, slot.timeMillis());
        }
        long storedMillis = LongStream.rangeClosed(slot.lastConfirmed() + 1, slot.number())
                .flatMap(number -> logFolder.storedMillis(log.nameOf(number)).stream())
                .filter(millis -> millis <= nowMillis + 2 * RESOLUTION_MILLIS)
                .max()
                .orElse(Long.MIN_VALUE);
        boolean isLate = storedMillis > slot.timeMillis() + RESOLUTION_MILLIS && reachBackTo(slot.timeMillis());
        return isLate ? storedMillis : slot.timeMillis();
    }

    /** The store's date of a slot, if that is clearly earlier than its own. */
    OptionalLong beforeOwnDate(Log log, long slot, long ownMillis) {
        return logFolder.storedMillis(log.nameOf(slot)).stream()
                .filter(millis -> millis < ownMillis - 2 * RESOLUTION_MILLIS)
                .findAny();
    }

    /**
     * False if the table has been copied since, which dates every object anew. The log's first slot is never deleted. After
     * a step of the clock that a sequencer has left out, its late date shows no copy.
     */
    private boolean reachBackTo(long timeMillis) {
        return reachBack().test(timeMillis);
    }

    /** Answers as {@link #reachBackTo} for any number of times, with two requests at most. */
    public LongPredicate reachBack() {
        long firstMillis =
                logFolder.storedMillis(SlotName.ofFence(0).objectName()).orElse(Long.MAX_VALUE);
        AtomicReference<@Nullable Boolean> hasLeftStepOut = new AtomicReference<>();
        return timeMillis -> firstMillis <= timeMillis + RESOLUTION_MILLIS
                || Boolean.TRUE.equals(
                        hasLeftStepOut.updateAndGet(known -> known == null ? clock.hasLeftStepOut() : known));
    }
}
