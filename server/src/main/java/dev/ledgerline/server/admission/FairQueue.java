package dev.ledgerline.server.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tables take turns, and within a table its clients do. A client's items go by their arrival, but a kind that may not
 * run holds up no other. Not thread-safe.
 */
final class FairQueue<T> {
    /** In the order of their next turn. No table, client or kind is here without an item. */
    private final Map<String, TableQueue<T>> tables = new LinkedHashMap<>();

    private int size;
    private long arrivals;

    int size() {
        return size;
    }

    void add(String table, String client, String kind, T item) {
        TableQueue<T> ofTable = tables.computeIfAbsent(table, TableQueue::new);
        ClientQueue<T> ofClient = ofTable.clients.computeIfAbsent(client, ClientQueue::new);
        ofClient.kinds
                .computeIfAbsent(kind, unused -> new ArrayDeque<>())
                .add(new Entry<>(ofTable, ofClient, kind, arrivals++, item));
        ofClient.size++;
        ofTable.size++;
        size++;
    }

    /** The oldest or the newest item of the client whose turn it is, passing over each kind whose item may not run. */
    @Nullable
    T poll(Predicate<T> mayRun, boolean newest) {
        for (TableQueue<T> table : tables.values()) {
            for (ClientQueue<T> client : table.clients.values()) {
                Entry<T> next = client.next(mayRun, newest);
                if (next != null) {
                    moveToBack(table.clients, client.name);
                    moveToBack(tables, table.name);
                    return remove(next);
                }
            }
        }
        return null;
    }

    /** Takes out the oldest or the newest item of the longest queue, by table, then by client, then by kind. */
    T removeGreediest(boolean newest) {
        TableQueue<T> table = Collections.max(tables.values(), Comparator.comparingInt(each -> each.size));
        ClientQueue<T> client = Collections.max(table.clients.values(), Comparator.comparingInt(each -> each.size));
        ArrayDeque<Entry<T>> kind = Collections.max(client.kinds.values(), Comparator.comparingInt(ArrayDeque::size));
        return remove(newest ? kind.getLast() : kind.getFirst());
    }

    /** Takes out the oldest items for as long as they are overdue. */
    List<T> removeOverdue(Predicate<T> isOverdue) {
        List<Entry<T>> overdue = tables.values().stream()
                .flatMap(table -> table.clients.values().stream())
                .flatMap(client -> client.kinds.values().stream())
                .flatMap(kind -> kind.stream().takeWhile(entry -> isOverdue.test(entry.item)))
                .toList();
        List<T> items = new ArrayList<>();
        overdue.forEach(entry -> items.add(remove(entry)));
        return items;
    }

    /** The entry must be the oldest or the newest of its kind. */
    private T remove(Entry<T> entry) {
        entry.client.kinds.computeIfPresent(entry.kind, (kind, entries) -> {
            if (entries.getFirst().arrival == entry.arrival) {
                entries.removeFirst();
            } else {
                entries.removeLast();
            }
            return entries.isEmpty() ? null : entries;
        });
        if (--entry.client.size == 0) {
            entry.table.clients.remove(entry.client.name);
        }
        if (--entry.table.size == 0) {
            tables.remove(entry.table.name);
        }
        size--;
        return entry.item;
    }

    private static <V> void moveToBack(Map<String, V> turns, String name) {
        turns.put(name, turns.remove(name));
    }

    private record Entry<T>(TableQueue<T> table, ClientQueue<T> client, String kind, long arrival, T item) {}

    private static final class TableQueue<T> {
        final String name;
        final Map<String, ClientQueue<T>> clients = new LinkedHashMap<>();
        int size;

        TableQueue(String name) {
            this.name = name;
        }
    }

    private static final class ClientQueue<T> {
        final String name;
        final Map<String, ArrayDeque<Entry<T>>> kinds = new HashMap<>();
        int size;

        ClientQueue(String name) {
            this.name = name;
        }

        @Nullable
        Entry<T> next(Predicate<T> mayRun, boolean newest) {
            Entry<T> best = null;
            for (ArrayDeque<Entry<T>> entries : kinds.values()) {
                Entry<T> end = newest ? entries.getLast() : entries.getFirst();
                if ((best == null || (end.arrival > best.arrival) == newest) && mayRun.test(end.item)) {
                    best = end;
                }
            }
            return best;
        }
    }
}
