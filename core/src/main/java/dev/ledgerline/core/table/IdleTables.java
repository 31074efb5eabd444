package dev.ledgerline.core.table;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Puts idle tables to sleep, in which they get no background work and ask the store nothing. */
record IdleTables(OpenTables tables, UpkeepSchedule schedule) {
    /** Shared among the open tables. A few cost next to nothing, and stay ready for longer. */
    private static final Duration LINGER = Duration.ofMinutes(5);

    private static final Duration SHORTEST_LINGER = Duration.ofSeconds(10);

    /** Work may fall due this long after its cause, like the audit. */
    private static final Duration LATEST_WORK = Duration.ofSeconds(6);

    /** A table sleeps only once each of {@code rounds} has found nothing left to do. */
    void afterRounds(List<TableScheduler<OpenTable>> rounds) {
        Duration linger = Collections.max(List.of(SHORTEST_LINGER, LINGER.dividedBy(Math.max(1, tables.count()))));
        for (OpenTable table : tables.awake()) {
            if (table.activity().hasBeenIdleFor(linger)
                    && isSettled(table, rounds)
                    && tables.sleepIfIdleFor(linger, table)) {
                schedule.enter(table);
            }
        }
    }

    private static boolean isSettled(OpenTable table, List<TableScheduler<OpenTable>> rounds) {
        Duration settled = table.activity().quietTime().minus(LATEST_WORK);
        return rounds.stream().allMatch(kind -> kind.hasVisitedWithin(settled, table))
                && !table.maintenance().mustStayAwake();
    }
}
