package dev.ledgerline.core.table;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Names, each with the time at which it falls due. Thread-safe. */
final class DueQueue {
    private record Due(long millis, String name) {}

    private final Map<String, Due> byName = new HashMap<>();
    private final TreeSet<Due> byTime =
            new TreeSet<>(Comparator.comparingLong(Due::millis).thenComparing(Due::name));

    synchronized boolean has(String name) {
        return byName.containsKey(name);
    }

    synchronized void put(String name, long millis) {
        remove(name);
        Due due = new Due(millis, name);
        byName.put(name, due);
        byTime.add(due);
    }

    synchronized void remove(String name) {
        Due due = byName.remove(name);
        if (due != null) {
            byTime.remove(due);
        }
    }

    /** Removes those that are due, the earliest first, until it has {@code limit} wanted ones to return. */
    synchronized List<String> takeDue(long nowMillis, int limit, Predicate<String> wanted) {
        List<String> taken = new ArrayList<>();
        while (taken.size() < limit && !byTime.isEmpty() && byTime.first().millis <= nowMillis) {
            String name = byTime.first().name;
            remove(name);
            if (wanted.test(name)) {
                taken.add(name);
            }
        }
        return taken;
    }
}
