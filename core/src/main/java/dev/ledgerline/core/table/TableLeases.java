package dev.ledgerline.core.table;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.Lease;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.TableEndedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds a worker a task in any table. Thread-safe. */
final class TableLeases {
    private static final Logger LOG = LoggerFactory.getLogger(TableLeases.class);

    /** Up to ten times as long if there are many tables. */
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final OpenTables tables;
    private final UpkeepSchedule schedule;
    private final AtomicInteger turn = new AtomicInteger();

    TableLeases(OpenTables tables, UpkeepSchedule schedule) {
        this.tables = tables;
        this.schedule = schedule;
    }

    /** The tables that are awake take turns. If they have nothing, others are woken for the next time. */
    Optional<Lease> take() {
        List<OpenTable> awake = new ArrayList<>(tables.awake());
        Collections.rotate(awake, turn.incrementAndGet());
        Duration pause = PAUSE.multipliedBy(Math.min(10, 1 + awake.size() / 10));
        Optional<Lease> lease = awake.stream()
                .map(table -> take(table, pause))
                .flatMap(Optional::stream)
                .findFirst();
        if (lease.isEmpty()) {
            schedule.noteIdleWorker();
        }
        return lease;
    }

    /** A table that is damaged or has ended must not keep workers from the others. Its own requests report it. */
    private static Optional<Lease> take(OpenTable table, Duration pause) {
        try {
            return table.lease(pause);
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.CORRUPT && !(e instanceof TableEndedException)) {
                throw e;
            }
            LOG.debug("{} gives out no tasks: {}", table.name(), e.detail());
            return Optional.empty();
        }
    }
}
