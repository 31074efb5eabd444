package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.catalog.Rename;
import dev.ledgerline.core.catalog.TableEndedException;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.Milestones;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the tables of a store, whether or not they are open. Thread-safe. */
final class TableFinder {
    private static final Logger LOG = LoggerFactory.getLogger(TableFinder.class);
    private static final int SUMMARY_BYTES = 256;
    private static final int READ_AT_ONCE = 4;
    private final Store root;
    private final Resources resources;
    private final Catalog catalog;
    private final OpenTables tables;
    /** What a log said at a slot. The id is null if there was no table. */
    record Summary(long slot, @Nullable String id, long version) {
        static final Summary NONE = new Summary(-1, null, 0);

        static Summary of(TableState state) {
            return new Summary(state.slot(), state.exists() ? state.id() : null, state.version());
        }
    }

    private record SummaryKey(TableFinder finder, Placement placement) {}

    TableFinder(Store root, Resources resources, Catalog catalog, OpenTables tables) {
        this.catalog = catalog;
        this.root = root;
        this.resources = resources;
        this.tables = tables;
    }

    Platform platform() {
        return resources.platform();
    }

    void noteUse(OpenTable table) {
        tables.noteUse(table);
    }

    /** Null if the name is free but has been used, so that a drop may be a repeat. */
    @Nullable
    OpenTable open(String name) {
        return open(name, new AtomicReference<>());
    }

    /** @param newest is given the name's record, if that had to be read */
    private @Nullable OpenTable open(String name, AtomicReference<@Nullable CatalogRecord> newest) {
        OpenTable table = tables.find(name, () -> {
            newest.set(catalog.newest(name));
            return newest.get();
        });
        if (table == null && newest.get() == null) {
            if (!migrateLate(name)) {
                throw notFound(name, null);
            }
            return tables.find(name);
        }
        return table;
    }

    /** See {@link LateMigration#adopt}. */
    boolean migrateLate(String name) {
        boolean isAdopted = new LateMigration(root, catalog, unnamed()).adopt(name);
        if (isAdopted) {
            recordMilestone(name);
        }
        return isAdopted;
    }

    /** Like {@link #open}, but the table must exist. */
    OpenTable require(String name) {
        AtomicReference<@Nullable CatalogRecord> newest = new AtomicReference<>();
        OpenTable table = open(name, newest);
        if (table == null) {
            throw notFound(name, newest.get());
        }
        return table;
    }

    /** @param newest the name's record, if it has one */
    LedgerlineException notFound(String name, @Nullable CatalogRecord newest) {
        Rename departure = newest == null ? null : newest.departure();
        if (departure != null) {
            return new TableRenamedException(name, departure.to());
        }
        String hint = newest != null && newest.reservation() == null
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

    /** As of the end of the log. It opens no table, so that asking after many closes none that is in use. */
    Summary summarize(String name) {
        return examine(name, Summary.NONE, open -> Summary.of(endOfOpen(open)), this::summarizeClosed);
    }

    /** For a log that ends in format 1 or 2, which had none. A damaged one gets none. */
    void recordMilestone(String name) {
        Placement placement = Placement.inPlace(name);
        unnamed()
                .endOf(name, placement)
                .filter(end -> end.exists() && end.stamp() == null)
                .ifPresent(end -> TableLog.open(
                                root, Binding.of(catalog, CatalogRecord.inPlace(name, end.id())), resources)
                        .log()
                        .milestones()
                        .add(new Milestones.Milestone(end.slot(), Milestones.NO_STAMP, end.version(), end.digest())));
    }

    /** Neither opens nor wakes the table. */
    UpkeepNeed upkeepNeed(String name) {
        return examine(
                name,
                UpkeepNeed.NONE,
                open -> UpkeepNeed.of(open, endOfOpen(open)),
                closed -> UpkeepNeed.of(closed, endOfClosed(closed)));
    }

    private <T> T examine(String name, T ifFree, Function<TableLog, T> ifOpen, Function<TableLog, T> ifClosed) {
        while (true) {
            try {
                OpenTable open = tables.peek(name);
                if (open != null) {
                    return ifOpen.apply(open.log());
                }
                CatalogRecord record = catalog.newest(name);
                return record == null || record.placement() == null
                        ? ifFree
                        : ifClosed.apply(TableLog.open(root, Binding.of(catalog, record), resources));
            } catch (TableEndedException e) {
                LOG.debug("Looking for {} again: {}", name, e.detail());
            }
        }
    }

    private Summary summarizeClosed(TableLog table) {
        SummaryKey key = new SummaryKey(this, table.binding().placement());
        Summary known = resources.cache().peek(key);
        if (known != null && table.log().listing().list(known.slot, 2).equals(List.of(known.slot))) {
            return known;
        }
        Summary found = Summary.of(endOfClosed(table));
        resources.cache().put(key, found, SUMMARY_BYTES);
        return found;
    }

    private TableState endOfOpen(TableLog table) {
        try (Allowance.Share unused = tables.awaitRoomIfAbsent(table.name())) {
            return table.served(table.head().current());
        }
    }

    private TableState endOfClosed(TableLog table) {
        try (Allowance.Share unused = tables.awaitRoomToLoad()) {
            return table.served(table.head().probe());
        }
    }

    /** Opens and reads a few tables. Whoever needs one of them hears what is wrong with it. */
    void loadFirst() {
        try {
            List<String> names = TableDiscovery.openSome(
                    tables, catalog.names().stream().limit(READ_AT_ONCE).toList(), READ_AT_ONCE);
            resources.cores().forEachBlocking(names.size(), i -> summarize(names.get(i)));
        } catch (LedgerlineException e) {
            LOG.debug("The tables are read later: {}", e.detail());
        }
    }
}
