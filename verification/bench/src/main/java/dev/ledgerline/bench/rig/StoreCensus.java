package dev.ledgerline.bench.rig;

import dev.ledgerline.core.store.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts a table's bytes by listing them from outside. Objects never change, so those that are new since the last
 * count are what was written, by whichever process. One that comes and goes between two counts is missed.
 */
final class StoreCensus {
    private static final int PAGE = 10_000;
    private static final int FEW_OBJECTS = 500_000;

    private final Store table;
    private Map<String, Long> sizes = Map.of();
    private long writtenBytes;

    StoreCensus(Store table) {
        this.table = table;
        count();
        writtenBytes = 0;
    }

    /** Counting the objects of an old table would pause the load. */
    void countIfFew() {
        if (sizes.size() <= FEW_OBJECTS) {
            count();
        }
    }

    void count() {
        Map<String, Long> present = new HashMap<>();
        for (List<String> page = table.list("", "", PAGE);
                !page.isEmpty();
                page = table.list("", page.get(page.size() - 1), PAGE)) {
            for (String name : page) {
                Long known = sizes.get(name);
                present.put(name, known == null ? sizeOfNew(name) : known);
            }
        }
        sizes = present;
    }

    long objects() {
        return sizes.size();
    }

    long storedBytes(String prefix) {
        return sizes.entrySet().stream()
                .filter(object -> object.getKey().startsWith(prefix))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    long writtenBytes() {
        return writtenBytes;
    }

    private long sizeOfNew(String name) {
        long bytes = Math.max(0, table.size(name));
        writtenBytes += bytes;
        return bytes;
    }
}
