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
 * Gives each table of format 1 or 2 its first record, and then marks the store. A live table's log goes on where it
 * is, behind the fence of its next takeover. Tables are served all along, so any number of processes may do this at
 * once, and stop anywhere. One thread at a time.
 */
final class Migration {
    private static final Logger LOG = LoggerFactory.getLogger(Migration.class);
    private static final Duration RETRY_AFTER = Duration.ofMinutes(1);

    private final Catalog catalog;
    private final TableFinder finder;
    private final NameChanges names;
    private final Platform platform;
    private volatile boolean isDone;
    private volatile long nextTryNanos;

    Migration(Catalog catalog, TableFinder finder, NameChanges names, Platform platform) {
        this.names = names;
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
        List<String> unexamined = migrate(catalog.unmigrated());
        if (!catalog.isMarked()) {
            catalog.settleFormat();
            catalog.mark(unexamined);
        }
        if (catalog.lacksMilestones()) {
            if (!migrate(catalog.names()).isEmpty()) {
                return false;
            }
            catalog.noteMilestones();
        }
        return unexamined.isEmpty();
    }

    /** Returns those that are left. */
    private List<String> migrate(List<String> folders) {
        List<String> unexamined = new ArrayList<>();
        for (String name : folders) {
            try {
                migrate(name);
            } catch (LedgerlineException e) {
                LOG.debug("The folder {} is not migrated yet: {}", name, e.detail());
                unexamined.add(name);
            }
        }
        return unexamined;
    }

    private void migrate(String name) {
        CatalogRecord record = catalog.newest(name);
        if (record == null || !record.isInPlace()) {
            return;
        }
        if (catalog.read(name, 0) == null) {
            record = catalog.publish(null, CatalogRecord.inPlace(name, idOf(name)));
            LOG.info("The catalog now names the folder {}.", name);
        }
        if (record.tableId() == null) {
            names.finishOldDrop(name);
        } else {
            finder.recordMilestone(name);
        }
    }

    /** Null if the table was dropped, or its log is damaged. Only a record with an id makes an empty folder a loss. */
    private @Nullable String idOf(String name) {
        try {
            return finder.summarize(name).id();
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            return null;
        }
    }
}
