package dev.ledgerline.server.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tables take turns, and within a table its clients do. Not thread-safe. */
final class FairQueue<T> {
    /** In the order of their next turn. Neither a table nor a client is here without an item. */
    private final Map<String, TableQueue<T>> tables = new LinkedHashMap<>();

    private int size;

    int size() {
        return size;
    }

    void add(String table, String client, T item) {
        TableQueue<T> queue = tables.computeIfAbsent(table, TableQueue::new);
        queue.clients.computeIfAbsent(client, unused -> new ArrayDeque<>()).add(item);
        queue.size++;
        size++;
    }

    /** The oldest or the newest item of the client whose turn it is, passing over each whose item may not run. */
    @Nullable
    T poll(Predicate<T> mayRun, boolean newest) {
        for (TableQueue<T> queue : tables.values()) {
            for (Map.Entry<String, ArrayDeque<T>> client : queue.clients.entrySet()) {
                ArrayDeque<T> items = client.getValue();
                if (mayRun.test(newest ? items.getLast() : items.getFirst())) {
                    return takeTurn(queue, client.getKey(), newest);
                }
            }
        }
        return null;
    }

    /** Takes out the oldest or the newest item of the client that has the most, in the table that has the most. */
    T removeGreediest(boolean newest) {
        TableQueue<T> queue = Collections.max(tables.values(), Comparator.comparingInt(table -> table.size));
        ArrayDeque<T> items = Collections.max(queue.clients.values(), Comparator.comparingInt(ArrayDeque::size));
        T item = newest ? items.removeLast() : items.removeFirst();
        queue.size--;
        size--;
        if (items.isEmpty()) {
            dropEmptyQueues();
        }
        return item;
    }

    /** Takes out each client's oldest items for as long as they are overdue. */
    List<T> removeOverdue(Predicate<T> isOverdue) {
        List<T> overdue = new ArrayList<>();
        for (TableQueue<T> queue : tables.values()) {
            for (ArrayDeque<T> items : queue.clients.values()) {
                while (!items.isEmpty() && isOverdue.test(items.getFirst())) {
                    overdue.add(items.removeFirst());
                    queue.size--;
                }
            }
        }
        size -= overdue.size();
        dropEmptyQueues();
        return overdue;
    }

    private T takeTurn(TableQueue<T> queue, String client, boolean newest) {
        ArrayDeque<T> items = Objects.requireNonNull(queue.clients.remove(client));
        T item = newest ? items.removeLast() : items.removeFirst();
        if (!items.isEmpty()) {
            queue.clients.put(client, items);
        }
        tables.remove(queue.table);
        if (--queue.size > 0) {
            tables.put(queue.table, queue);
        }
        size--;
        return item;
    }

    private void dropEmptyQueues() {
        tables.values().removeIf(queue -> queue.size == 0);
        tables.values().forEach(queue -> queue.clients.values().removeIf(ArrayDeque::isEmpty));
    }

    private static final class TableQueue<T> {
        final String table;
        final Map<String, ArrayDeque<T>> clients = new LinkedHashMap<>();
        int size;

        TableQueue(String table) {
            this.table = table;
        }
    }
}
