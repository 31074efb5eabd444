package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.cluster.StoreProbe;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import java.time.Duration;
import java.util.List;

/**
 * What this process says of itself in answer to a ping. While a log waits, it asks the store for a name outside all
 * tables, and tries a small write. So it tells a store that it has lost from one that fails for some tables, and both from
 * its own backlog. A store that asks it to slow down is not lost either. Only timing depends on it. Thread-safe.
 */
final class StoreContact {
    private static final Duration SILENCE = Duration.ofSeconds(1);
    private static final Duration ASK_AFTER = Duration.ofMillis(250);

    /** A log that waits this long is reported though the store serves other requests. */
    private static final Duration LONGEST_EXCUSE = Duration.ofSeconds(5);

    /** The others have already waited for one sequencer, and can take the table themselves. */
    private static final Duration SLOW_TAKEOVER = Duration.ofMillis(400);

    /** After an outage, the logs that met it have this long to answer again. */
    private static final Duration TIME_TO_RECOVER = Duration.ofSeconds(2);

    private static final String NO_OBJECT = "_contact";

    private final Store root;
    private final Platform platform;
    private final OpenTables tables;
    private final StoreProbe probe;
    private volatile long answeredNanos;
    private volatile long regainedNanos;

    StoreContact(Store root, Platform platform, OpenTables tables, StoreProbe probe) {
        this.root = root;
        this.platform = platform;
        this.tables = tables;
        this.probe = probe;
        this.answeredNanos = platform.nanoTime() - TIME_TO_RECOVER.toNanos();
        this.regainedNanos = answeredNanos;
    }

    /** Reads nothing. */
    boolean isLost() {
        return hasPassed(SILENCE, answeredNanos) && !isServed() && isAnyLogSilentFor(SILENCE);
    }

    /** The tables whose logs this process cannot read or write. Reads nothing. */
    List<String> stuckTables() {
        boolean isRecovering = !hasPassed(TIME_TO_RECOVER, regainedNanos);
        Duration limit = isServed() ? LONGEST_EXCUSE : SILENCE;
        return tables.awake().stream()
                .filter(table -> table.log().leadership().hasBeenStuckFor(limit)
                        || table.log().takeover().hasBeenStuckFor(SLOW_TAKEOVER)
                        || (!isRecovering && table.log().log().hasBeenSilentFor(limit)))
                .map(OpenTable::name)
                .toList();
    }

    /** To be called several times a second. */
    void check() {
        if (isAnyLogSilentFor(ASK_AFTER) && answers(() -> root.read(NO_OBJECT))) {
            regainedNanos = isLost() ? platform.nanoTime() : regainedNanos;
            answeredNanos = platform.nanoTime();
        }
    }

    /** Likewise. Does not wait. */
    void probe() {
        tables.awake().stream()
                .map(OpenTable::log)
                .filter(table -> table.leadership().hasBeenStuckFor(ASK_AFTER)
                        || (table.log().hasBeenSilentFor(ASK_AFTER)
                                && table.head().leads(table.head().peek())))
                .findFirst()
                .ifPresent(table -> probe.measure(table, true));
    }

    private boolean isServed() {
        return probe.hasSucceededWithin(SILENCE) || root.isThrottled();
    }

    /** A log counts as silent until it answers again, and nothing else may ask an idle one for minutes. */
    void recheck(Log log) {
        if (log.hasBeenSilentFor(ASK_AFTER) && !hasPassed(SILENCE, answeredNanos)) {
            answers(() -> log.isStored(0));
        }
    }

    private static boolean answers(Runnable question) {
        try {
            IoClass.LOG.run(question);
            return true;
        } catch (LedgerlineException e) {
            return false;
        }
    }

    private boolean isAnyLogSilentFor(Duration period) {
        return tables.awake().stream()
                .map(OpenTable::log)
                .anyMatch(table -> table.log().hasBeenSilentFor(period)
                        || table.leadership().hasBeenStuckFor(period));
    }

    private boolean hasPassed(Duration period, long sinceNanos) {
        return platform.nanoTime() - sinceNanos >= period.toNanos();
    }
}
