package dev.ledgerline.core.cluster;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.proof.Callers;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times a small write and a read beside a table's log. With it a sequencer tells its own backlog from a failing store, and
 * a follower learns whether it would do better. There is one for all tables, so that it adds a few requests a second at
 * most to a store that is slow. Only timing depends on it. Thread-safe.
 */
public final class StoreProbe {
    private static final Logger LOG = LoggerFactory.getLogger(StoreProbe.class);
    private static final Duration FRESH_FOR = Duration.ofMillis(250);

    /** A round that hangs may be left over from an outage that has ended. */
    private static final Duration OVERTAKEN_AFTER = Duration.ofSeconds(1);

    private static final int MOST_RUNNING = 4;

    private static final Duration SHORTEST_OUTAGE = Duration.ofSeconds(1);

    /** A peer that met the same outage has this long to get over it. */
    private static final Duration OUTAGE_COUNTS_FOR = Duration.ofSeconds(2);

    private final Platform platform;
    private final long process;
    private int running;
    private long startedNanos;
    private long askingSinceNanos;
    private @Nullable Round last;
    private @Nullable Outage outage;
    private volatile @Nullable Long succeededNanos;

    /** @param took null if the store failed */
    private record Round(
            String table, long endedNanos, @Nullable Duration took) {}

    /** A long wait for any round to succeed. */
    private record Outage(long endedNanos, Duration took) {}

    public StoreProbe(Platform platform, long process) {
        this.platform = platform;
        this.process = process;
    }

    /**
     * Begins a round if one is due, and does not wait for it.
     *
     * @param isAnyTableEnough whether a success beside another table's log will do. A failure always does
     * @return the time of a round that has just succeeded, or of an outage just before it; null if none has
     */
    public @Nullable Duration measure(TableLog table, boolean isAnyTableEnough) {
        if (claimRound(table, isAnyTableEnough)) {
            platform.startAtOnce(() -> run(table));
        }
        Round round = fresh(table, isAnyTableEnough);
        Duration took = round == null ? null : round.took();
        return took == null ? null : withOutage(took);
    }

    private synchronized Duration withOutage(Duration took) {
        Outage latest = outage;
        return latest != null
                        && isWithin(OUTAGE_COUNTS_FOR, latest.endedNanos())
                        && latest.took().compareTo(took) > 0
                ? latest.took()
                : took;
    }

    public boolean hasSucceededWithin(Duration period) {
        Long succeeded = succeededNanos;
        return succeeded != null && isWithin(period, succeeded);
    }

    /** Whether a round is running that may yet take less than {@code period}. */
    synchronized boolean mayFinishWithin(Duration period) {
        return running > 0 && isWithin(period, startedNanos);
    }

    private synchronized boolean claimRound(TableLog table, boolean isAnyTableEnough) {
        if (fresh(table, isAnyTableEnough) != null || running == MOST_RUNNING || mayFinishWithin(OVERTAKEN_AFTER)) {
            return false;
        }
        if (running == 0 && (last == null || last.took() != null || !isWithin(OVERTAKEN_AFTER, last.endedNanos()))) {
            askingSinceNanos = platform.nanoTime();
        }
        running++;
        startedNanos = platform.nanoTime();
        return true;
    }

    private synchronized @Nullable Round fresh(TableLog table, boolean isAnyTableEnough) {
        Round round = last;
        return round != null
                        && isWithin(FRESH_FOR, round.endedNanos())
                        && (isAnyTableEnough
                                || round.took() == null
                                || round.table().equals(table.name()))
                ? round
                : null;
    }

    private void run(TableLog table) {
        Entry.Fence term = table.head().peek().sequencer();
        long startNanos = platform.nanoTime();
        Duration took = null;
        try {
            IoClass.LOG.run(() -> Callers.probe(table.storage(), term == null ? 0 : term.term(), process));
            took = Duration.ofNanos(platform.nanoTime() - startNanos);
        } catch (LedgerlineException e) {
            LOG.debug("The store failed a probe beside {}: {}", table.name(), e.detail());
        } finally {
            finish(table, took);
        }
    }

    private synchronized void finish(TableLog table, @Nullable Duration took) {
        running--;
        last = new Round(table.name(), platform.nanoTime(), took);
        if (took != null) {
            long nowNanos = platform.nanoTime();
            Duration asked = Duration.ofNanos(nowNanos - askingSinceNanos);
            if (asked.compareTo(SHORTEST_OUTAGE) >= 0 && asked.compareTo(withOutage(Duration.ZERO)) > 0) {
                outage = new Outage(nowNanos, asked);
            }
            askingSinceNanos = nowNanos;
            succeededNanos = nowNanos;
        }
    }

    private boolean isWithin(Duration period, long sinceNanos) {
        return platform.nanoTime() - sinceNanos < period.toNanos();
    }
}
