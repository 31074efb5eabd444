package dev.ledgerline.core.upkeep.indexing;

import dev.ledgerline.core.log.AdoptedColumn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Chooses the columns that are indexed without being declared. */
public final class AdoptionPolicy {
    /** Longer than a week, so that a weekly report keeps its columns. */
    public static final Duration LAPSES_AFTER = Duration.ofDays(8);

    /** Each takes about 30 bytes a file, in the store and at every compaction. */
    static final int MOST_ADOPTED = 16;

    private static final Duration USE_LOGGED_EVERY = Duration.ofHours(1);

    /** Plans read this many rows in about a millisecond. */
    private static final long FEWEST_MISSED_ROWS = 1 << 16;

    private AdoptionPolicy() {}

    /** A column is adopted once plans have read this many of its rows for lack of an index. */
    public static long missedRowsToAdopt(long liveFiles) {
        return Math.max(FEWEST_MISSED_ROWS, liveFiles / 2);
    }

    /** Whether a use now is worth a place in the log. */
    public static boolean isStale(AdoptedColumn column, long nowMillis) {
        return nowMillis - column.usedMillis() >= USE_LOGGED_EVERY.toMillis();
    }

    /**
     * The adopted columns after plans have searched the indexes of {@code used} and lacked those of {@code missed}. A column
     * in use never makes way, so too many of them cannot push each other out in turn.
     */
    static List<AdoptedColumn> next(
            List<AdoptedColumn> adopted, List<String> used, List<String> missed, long nowMillis) {
        List<AdoptedColumn> next = new ArrayList<>();
        for (AdoptedColumn column : adopted) {
            if ((used.contains(column.id()) || missed.contains(column.id())) && isStale(column, nowMillis)) {
                next.add(new AdoptedColumn(column.id(), nowMillis));
            } else if (nowMillis - column.usedMillis() < LAPSES_AFTER.toMillis()) {
                next.add(column);
            }
        }
        for (String id : missed) {
            if (next.stream().noneMatch(column -> column.id().equals(id)) && makeRoom(next, nowMillis)) {
                next.add(new AdoptedColumn(id, nowMillis));
            }
        }
        return List.copyOf(next);
    }

    private static boolean makeRoom(List<AdoptedColumn> adopted, long nowMillis) {
        if (adopted.size() < MOST_ADOPTED) {
            return true;
        }
        AdoptedColumn idlest = Collections.min(adopted, Comparator.comparingLong(AdoptedColumn::usedMillis));
        return nowMillis - idlest.usedMillis() > 2 * USE_LOGGED_EVERY.toMillis() && adopted.remove(idlest);
    }
}
