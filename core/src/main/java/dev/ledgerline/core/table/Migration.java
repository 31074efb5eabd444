package dev.ledgerline.core.table;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each table of format 1 or 2 its first record, and then marks the store. It touches no log: each goes on where
 * it is, behind the fence of its next takeover. Tables are served all along, so any number of processes may do this at
 * once, and stop anywhere. One thread at a time.
 */
final class Migration {
    private static final Logger LOG = LoggerFactory.getLogger(Migration.class);
    private static final Duration RETRY_AFTER = Duration.ofMinutes(1);

    private final Catalog catalog;
    private final TableFinder finder;
    private final Platform platform;
    private volatile boolean isDone;
    private volatile long nextTryNanos;

    Migration(Catalog catalog, TableFinder finder, Platform platform) {
        this.catalog = catalog;
        this.finder = finder;
        this.platform = platform;
        this.nextTryNanos = platform.nanoTime();
    }

    /** A store that may only be read stays as it is. */
    void runIfDue() {
        if (isDone || platform.nanoTime() - nextTryNanos < 0) {
            return;
        }
        try {
            isDone = run();
        } catch (LedgerlineException e) {
            LOG.debug("The store is not migrated yet: {}", e.detail());
        }
        nextTryNanos = platform.nanoTime() + RETRY_AFTER.toNanos();
    }

    /** Returns whether no folder is left to examine. */
    private boolean run() {
        List<String> unexamined = new ArrayList<>();
        for (String name : catalog.unmigrated()) {
            CatalogRecord first;
            try {
                first = missingRecord(name);
            } catch (LedgerlineException e) {
                LOG.debug("The folder {} is not migrated yet: {}", name, e.detail());
                unexamined.add(name);
                continue;
            }
            if (first != null) {
                catalog.publish(null, first);
                LOG.info("The catalog now names the table {}.", name);
            }
        }
        if (!catalog.isMarked()) {
            catalog.mark(unexamined);
        }
        return unexamined.isEmpty();
    }

    private @Nullable CatalogRecord missingRecord(String name) {
        CatalogRecord newest = catalog.newest(name);
        if (newest == null || !newest.isInPlace() || catalog.read(name, 0) != null) {
            return null;
        }
        try {
            // The id tells a table whose folder is lost later from one that had been dropped.
            return CatalogRecord.inPlace(name, finder.summarize(name).id());
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            return newest;
        }
    }
}
