package dev.ledgerline.core.table;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.CatalogScan;
import dev.ledgerline.core.catalog.RecordLabel;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Lists the names that tables have, in order. It opens no table. Thread-safe. */
final class TableListing {
    private static final int READ_AT_ONCE = 16;

    private final Store root;
    private final Resources resources;
    private final Catalog catalog;
    private final TableFinder finder;
    private final BooleanSupplier addsLabels;
    private final AtomicBoolean isLabelling = new AtomicBoolean();

    /** @param addsLabels whether records that had to be read are labelled afterwards, as those of earlier releases need */
    TableListing(Store root, Resources resources, Catalog catalog, TableFinder finder, BooleanSupplier addsLabels) {
        this.root = root;
        this.resources = resources;
        this.catalog = catalog;
        this.finder = finder;
        this.addsLabels = addsLabels;
    }

    List<String> all() {
        return root.isRemote() ? byLabels() : only(name -> true);
    }

    /** Reads the records of the wanted names, and no others. */
    List<String> only(Predicate<String> wanted) {
        Set<String> named = new TreeSet<>(catalog.names());
        named.addAll(adoptedAmong(catalog.topFolders(), wanted.and(folder -> !named.contains(folder))));
        return List.copyOf(existing(named.stream().filter(wanted).toList(), record -> {}));
    }

    private List<String> byLabels() {
        Future<List<String>> folders = resources.cores().submitBlocking(catalog::topFolders);
        // Migration writes its records before its mark.
        Set<String> doubtful = new TreeSet<>(catalog.unmigrated());
        Map<String, CatalogScan.Entry> entries = catalog.scan();
        doubtful.addAll(adoptedAmong(
                Cores.await(folders), folder -> !entries.containsKey(folder) && !doubtful.contains(folder)));
        List<String> labelled = new ArrayList<>();
        entries.forEach((name, entry) -> {
            if (entry.label() == RecordLabel.TABLE) {
                labelled.add(name);
            }
            if (entry.label() != null) {
                doubtful.remove(name);
            } else if (entry.hasRecord()) {
                doubtful.add(name);
            }
        });
        Queue<CatalogRecord> unlabelled = new ConcurrentLinkedQueue<>();
        Set<String> names = existing(List.copyOf(doubtful), unlabelled::add);
        names.addAll(labelled);
        labelLater(unlabelled.stream().filter(RecordLabel::suits).toList());
        return List.copyOf(names);
    }

    private List<String> adoptedAmong(List<String> folders, Predicate<String> isCandidate) {
        return folders.stream()
                .filter(Catalog::isName)
                .filter(isCandidate)
                .filter(finder::migrateLate)
                .toList();
    }

    private Set<String> existing(List<String> names, Consumer<CatalogRecord> read) {
        Set<String> found = new ConcurrentSkipListSet<>();
        resources.cores().forEachBlocking(names, READ_AT_ONCE, name -> {
            if (exists(name, read)) {
                found.add(name);
            }
        });
        return found;
    }

    /** A table that cannot be read counts, so that it cannot hide the others. Its own calls report the cause. */
    private boolean exists(String name, Consumer<CatalogRecord> read) {
        try {
            CatalogRecord record = catalog.newest(name);
            if (record == null) {
                return false;
            }
            read.accept(record);
            // A drop takes effect for all with its record, but one of format 1 or 2 has none.
            return record.placement() != null
                    && (!record.isInPlace() || finder.summarize(name).id() != null);
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.BUSY) {
                throw e;
            }
            return true;
        }
    }

    /** One at a time, until the store fails. The next listing finds what is left. */
    private void labelLater(List<CatalogRecord> records) {
        if (!addsLabels.getAsBoolean() || records.isEmpty() || !isLabelling.compareAndSet(false, true)) {
            return;
        }
        resources.platform().start(() -> {
            try {
                IoClass.UPKEEP.call(() -> records.stream().allMatch(record -> RecordLabel.leave(root, record)));
            } finally {
                isLabelling.set(false);
            }
        });
    }
}
