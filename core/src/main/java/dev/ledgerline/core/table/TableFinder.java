package dev.ledgerline.core.table;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.catalog.TableEndedException;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.Store;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the tables of a store, whether or not they are open. Thread-safe. */
final class TableFinder {
    private static final Logger LOG = LoggerFactory.getLogger(TableFinder.class);
    private static final Duration DISCOVER_EVERY = Duration.ofSeconds(5);

    /** While not all tables fit, one that is closed gets a turn this often, for its cleanup and its merges. */
    private static final Duration TURN_EVERY = Duration.ofMinutes(1);

    private static final int SUMMARY_BYTES = 256;
    private static final int READ_AT_ONCE = 4;
    /** Names that were free are looked at again in turn, so many in each round. */
    private static final int FREE_PER_ROUND = 50;

    private final Store root;
    private final Resources resources;
    private final Catalog catalog;
    private final OpenTables tables;
    /** Those that were looked at longest ago first. */
    private final Set<String> free = Collections.synchronizedSet(new LinkedHashSet<>());

    private volatile long nextDiscoveryNanos;
    private volatile long nextTurnNanos;
    private volatile String lastTurn = "";

    /** What a log said at a slot. The id is null if there was no table. */
    record Summary(long slot, @Nullable String id, long version, boolean needsWorkers) {
        static final Summary NONE = new Summary(-1, null, 0, false);

        static Summary of(TableState state) {
            return new Summary(
                    state.slot(),
                    state.exists() ? state.id() : null,
                    state.version(),
                    state.merges().stream().anyMatch(Entry.MergeOpened::forWorkers));
        }
    }

    private record SummaryKey(TableFinder finder, Placement placement) {}

    TableFinder(Store root, Resources resources, Catalog catalog, OpenTables tables) {
        this.catalog = catalog;
        this.root = root;
        this.resources = resources;
        this.tables = tables;
        this.nextDiscoveryNanos = resources.platform().nanoTime();
        this.nextTurnNanos = nextDiscoveryNanos + TURN_EVERY.toNanos();
    }

    Platform platform() {
        return resources.platform();
    }

    /** Null if the name is free but has been used, so that a drop may be a repeat. */
    @Nullable
    OpenTable open(String name) {
        OpenTable table = tables.find(name);
        if (table == null && catalog.newest(name) == null) {
            throw notFound(name, null);
        }
        return table;
    }

    /** Like {@link #open}, but the table must exist. */
    OpenTable require(String name) {
        OpenTable table = open(name);
        if (table == null) {
            throw notFound(name, catalog.newest(name));
        }
        return table;
    }

    /** @param newest the name's record, if it has one */
    LedgerlineException notFound(String name, @Nullable CatalogRecord newest) {
        String hint = newest != null
                ? " It was dropped. While its folder or a backup is left, `ledgerline recover` brings it back."
                : unnamed()
                        .findFolder(name)
                        .map(folder -> " " + unnamed().remedy(name, folder))
                        .orElse("");
        return LedgerlineException.notFound("There is no table named " + name + "." + hint);
    }

    UnnamedLogs unnamed() {
        return new UnnamedLogs(root, resources);
    }

    /** The wanted names that tables have, in order. It reads no other table. */
    List<String> names(Predicate<String> wanted) {
        List<String> folders = catalog.names().stream().filter(wanted).toList();
        boolean[] exist = new boolean[folders.size()];
        AtomicInteger next = new AtomicInteger();
        resources.cores().forEachBlocking(Math.min(READ_AT_ONCE, exist.length), reader -> {
            for (int i = next.getAndIncrement(); i < exist.length; i = next.getAndIncrement()) {
                exist[i] = exists(folders.get(i));
            }
        });
        return IntStream.range(0, exist.length)
                .filter(i -> exist[i])
                .mapToObj(folders::get)
                .toList();
    }

    /** As of the end of the log. It opens no table, so that asking after many closes none that is in use. */
    Summary summarize(String name) {
        while (true) {
            try {
                OpenTable open = tables.peek(name);
                if (open == null) {
                    return summarizeClosed(catalog.newest(name));
                }
                try (Allowance.Share unused = tables.isLoaded(name) ? null : tables.awaitRoomToLoad()) {
                    return Summary.of(open.log().served(open.log().head().current()));
                }
            } catch (TableEndedException e) {
                LOG.debug("Looking for {} again: {}", name, e.detail());
            }
        }
    }

    private Summary summarizeClosed(@Nullable CatalogRecord record) {
        if (record == null || record.placement() == null) {
            return Summary.NONE;
        }
        TableLog table = TableLog.open(root, Binding.of(catalog, record), resources);
        SummaryKey key = new SummaryKey(this, record.placement());
        Summary known = resources.cache().peek(key);
        if (known != null && table.log().listing().list(known.slot, 2).equals(List.of(known.slot))) {
            return known;
        }
        try (Allowance.Share unused = tables.awaitRoomToLoad()) {
            Summary found = Summary.of(table.served(table.head().probe()));
            resources.cache().put(key, found, SUMMARY_BYTES);
            return found;
        }
    }

    /** Opens and reads a few tables. Whoever needs one of them hears what is wrong with it. */
    void loadFirst() {
        try {
            List<String> names = openSome(candidates().limit(READ_AT_ONCE), tables.spareCount());
            resources.cores().forEachBlocking(names.size(), i -> summarize(names.get(i)));
        } catch (LedgerlineException e) {
            LOG.debug("The tables are read later: {}", e.detail());
        }
    }

    /** Opens the tables that others have created, as far as there is room, if it is time to look. */
    void discover() {
        long now = resources.platform().nanoTime();
        if (now - nextDiscoveryNanos < 0) {
            return;
        }
        long spare = tables.spareCount();
        if (spare > 0) {
            nextDiscoveryNanos = now + DISCOVER_EVERY.toNanos();
            synchronized (free) {
                free.stream().limit(FREE_PER_ROUND).toList().forEach(free::remove);
            }
            int found = openSome(candidates().filter(name -> !free.contains(name)), spare)
                    .size();
            // The rest follow once these have been read, and their sizes are known.
            nextDiscoveryNanos = found == spare ? now : nextDiscoveryNanos;
        } else if (now - nextTurnNanos >= 0) {
            nextTurnNanos = now + TURN_EVERY.toNanos();
            List<String> next = openSome(candidates().filter(name -> name.compareTo(lastTurn) > 0), 1);
            lastTurn = next.isEmpty() ? "" : next.get(0);
        }
    }

    /** A table that cannot be read counts, so that it cannot hide the others. Its own calls report the cause. */
    private boolean exists(String name) {
        try {
            CatalogRecord record = catalog.newest(name);
            // A drop takes effect for all with its record, but one of format 1 or 2 has none.
            return record != null && record.placement() != null && (!record.isInPlace() || summarize(name).id != null);
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.BUSY) {
                throw e;
            }
            return true;
        }
    }

    private List<String> openSome(Stream<String> names, long limit) {
        return names.filter(name -> tables.peek(name) == null && tryOpen(name))
                .limit(limit)
                .toList();
    }

    /** One that fails now is left for the next look, so that it cannot keep the others closed. */
    private boolean tryOpen(String name) {
        try {
            if (tables.find(name) != null) {
                return true;
            }
            free.add(name);
        } catch (LedgerlineException e) {
            LOG.debug("{} is opened later: {}", name, e.detail());
        }
        return false;
    }

    /** The names that tables may have, in order. */
    Stream<String> candidates() {
        return catalog.names().stream();
    }
}
