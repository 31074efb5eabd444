package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import java.time.Duration;
import java.util.List;

/**
 * Tells a store that this process has lost from one that fails only for some tables, by asking it about a name outside
 * all tables while any log is silent. Only timing depends on it. Thread-safe.
 */
final class StoreContact {
    private static final Duration SILENCE = Duration.ofSeconds(1);
    private static final Duration ASK_AFTER = Duration.ofMillis(250);

    /** The others have already waited for one sequencer, and can take the table themselves. */
    private static final Duration SLOW_TAKEOVER = Duration.ofMillis(400);

    /** After an outage, the logs that met it have this long to answer again. */
    private static final Duration TIME_TO_RECOVER = Duration.ofSeconds(2);

    private static final String NO_OBJECT = "_contact";

    private final Store root;
    private final Platform platform;
    private final OpenTables tables;
    private volatile long answeredNanos;
    private volatile long regainedNanos;

    StoreContact(Store root, Platform platform, OpenTables tables) {
        this.root = root;
        this.platform = platform;
        this.tables = tables;
        this.answeredNanos = platform.nanoTime() - TIME_TO_RECOVER.toNanos();
        this.regainedNanos = answeredNanos;
    }

    /** Reads nothing. */
    boolean isLost() {
        return hasPassed(SILENCE, answeredNanos) && isAnyLogSilentFor(SILENCE);
    }

    /** The tables whose logs this process cannot read or write. Reads nothing. */
    List<String> stuckTables() {
        boolean isRecovering = !hasPassed(TIME_TO_RECOVER, regainedNanos);
        return tables.awake().stream()
                .filter(table -> table.log().leadership().hasBeenStuckFor(SILENCE)
                        || table.log().takeover().hasBeenStuckFor(SLOW_TAKEOVER)
                        || (!isRecovering && table.log().log().hasBeenSilentFor(SILENCE)))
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
        return tables.awake().stream().anyMatch(table -> table.log().log().hasBeenSilentFor(period));
    }

    private boolean hasPassed(Duration period, long sinceNanos) {
        return platform.nanoTime() - sinceNanos >= period.toNanos();
    }
}
