package dev.ledgerline.core.catalog;

import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Learns the state of every name from one listing of the catalog, in ranges side by side. It reads no object. Thread-safe. */
public final class CatalogScan {
    private static final int PAGE_OBJECTS = 1000;
    private static final int LEAST_NAMES_IN_RANGE = 200;
    private static final Pattern RECORD_OR_LABEL = Pattern.compile("(|is-[a-z]+-)(\\d{12})(-copy\\d*)?");

    /** What the listing shows of one name. */
    public static final class Entry {
        private long newest = -1;
        private long newestTable = -1;
        private long newestFree = -1;

        public boolean hasRecord() {
            return newest >= 0;
        }

        /** Null if the newest record must be read. */
        public @Nullable RecordLabel label() {
            if (newestTable == newestFree || Math.max(newestTable, newestFree) != newest) {
                return null;
            }
            return newestTable == newest ? RecordLabel.TABLE : RecordLabel.FREE;
        }

        private void add(String object) {
            Matcher parts = RECORD_OR_LABEL.matcher(object);
            if (parts.matches()) {
                long number = Ordinals.parseDescending(parts.group(2));
                String start = parts.group(1);
                if (start.equals(RecordLabel.TABLE.start)) {
                    newestTable = Math.max(newestTable, number);
                } else if (start.equals(RecordLabel.FREE.start)) {
                    newestFree = Math.max(newestFree, number);
                } else if (start.isEmpty()) {
                    newest = Math.max(newest, number);
                }
            }
        }
    }

    private final Store root;
    private final NameRanges ranges;

    CatalogScan(Store root, NameRanges ranges) {
        this.root = root;
        this.ranges = ranges;
    }

    /** A cut has no slash, so one range has all objects of a name. */
    NavigableMap<String, Entry> run() {
        NavigableMap<String, Entry> entries = new ConcurrentSkipListMap<>();
        ranges.forEach(
                LEAST_NAMES_IN_RANGE,
                (from, to) -> scan(
                        from.isEmpty() ? "" : Catalog.FOLDER + from, to == null ? null : Catalog.FOLDER + to, entries));
        ranges.learn(List.copyOf(entries.keySet()));
        return entries;
    }

    private void scan(String from, @Nullable String to, Map<String, Entry> entries) {
        String after = from;
        while (true) {
            List<String> page = pageAfter(after);
            for (String object : page) {
                if (to != null && Names.ORDER.compare(object, to) > 0) {
                    return;
                }
                String[] steps = object.substring(Catalog.FOLDER.length()).split("/", 2);
                if (steps.length == 2 && Catalog.isName(steps[0])) {
                    entries.computeIfAbsent(steps[0], name -> new Entry()).add(steps[1]);
                }
            }
            if (page.size() < PAGE_OBJECTS) {
                return;
            }
            after = beyond(page.get(page.size() - 1));
        }
    }

    /** A dated listing is not hedged. Full pages are slower than the listings that set the time for that, so all would be. */
    private List<String> pageAfter(String after) {
        List<Store.Dated> page = root.listDated(Catalog.FOLDER, after, PAGE_OBJECTS);
        return page == null
                ? root.list(Catalog.FOLDER, after, PAGE_OBJECTS)
                : page.stream().map(Store.Dated::name).toList();
    }

    /** Skips the rest of a folder that holds no records, such as a busy table's milestones. A 0 sorts right after a slash. */
    private static String beyond(String object) {
        String[] steps = object.substring(Catalog.FOLDER.length()).split("/", 3);
        if (steps.length > 1 && !Catalog.isName(steps[0])) {
            return Catalog.FOLDER + steps[0] + "0";
        }
        return steps.length == 3 ? Catalog.FOLDER + steps[0] + "/" + steps[1] + "0" : object;
    }
}
