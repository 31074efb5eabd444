package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.cluster.members.Member;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Learns of the tables that others have created. One thread at a time. */
final class TableDiscovery {
    private static final Logger LOG = LoggerFactory.getLogger(TableDiscovery.class);

    /** In a store with no more names than these, every table is opened ahead of need. */
    private static final int FEW_NAMES = 100;

    private static final Duration LISTINGS_APART = Duration.ofSeconds(5);
    private static final Duration LONGEST_APART = Duration.ofMinutes(10);

    private final Platform platform;
    private final Catalog catalog;
    private final OpenTables tables;
    private final Members members;
    private final UpkeepSchedule schedule;
    private List<String> names = List.of();
    private List<Long> sharers = List.of();
    private long nextListingNanos;

    TableDiscovery(Platform platform, Catalog catalog, OpenTables tables, Members members, UpkeepSchedule schedule) {
        this.platform = platform;
        this.catalog = catalog;
        this.tables = tables;
        this.members = members;
        this.schedule = schedule;
        this.nextListingNanos = platform.nanoTime();
    }

    void runIfDue() {
        List<Long> alive = members.alive().stream().map(Member::id).toList();
        boolean isListingDue = platform.nanoTime() - nextListingNanos >= 0;
        if (isListingDue) {
            list();
        }
        if (!alive.equals(sharers)) {
            // This member's share of their runs has changed.
            tables.all().stream().filter(OpenTable::isLarge).forEach(tables::wake);
        }
        if (isListingDue || !alive.equals(sharers)) {
            sharers = alive;
            schedule.learn(names);
        }
    }

    private void list() {
        nextListingNanos = platform.nanoTime() + LISTINGS_APART.toNanos();
        names = catalog.names();
        if (names.size() > FEW_NAMES) {
            nextListingNanos += Math.min(LONGEST_APART.toNanos(), LISTINGS_APART.toNanos() * names.size() / FEW_NAMES);
            return;
        }
        long spare = tables.spareCount();
        if (spare > 0 && openSome(tables, names, spare).size() == spare) {
            // The rest follow once these have been read, and their sizes are known.
            nextListingNanos = platform.nanoTime();
        }
    }

    /** Opens up to {@code limit} of those that are closed, without reading them. */
    static List<String> openSome(OpenTables tables, List<String> names, long limit) {
        return names.stream()
                .filter(name -> tables.peek(name) == null && tryOpen(tables, name))
                .limit(limit)
                .toList();
    }

    /** One that fails now is left for the next look, so that it cannot keep the others closed. */
    private static boolean tryOpen(OpenTables tables, String name) {
        try {
            return tables.find(name) != null;
        } catch (LedgerlineException e) {
            LOG.debug("{} is opened later: {}", name, e.detail());
            return false;
        }
    }
}
