package dev.ledgerline.server.monitor;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The commits and plans that this coordinator has answered for each table, over about a minute. Thread-safe. */
final class TableRates {
    /** With this each second, a steady rate settles at its count for a minute. */
    private static final double DECAY = 1 - 1.0 / 60;

    /** One request is forgotten after three minutes. */
    private static final double LEAST = 0.05;

    private static final int MOST_TABLES = 10_000;

    record Rates(double commitsPerMinute, double plansPerMinute) {
        static final Rates COMMIT = new Rates(1, 0);
        static final Rates PLAN = new Rates(0, 1);

        Rates plus(Rates other) {
            return new Rates(commitsPerMinute + other.commitsPerMinute, plansPerMinute + other.plansPerMinute);
        }
    }

    private final Map<String, Rates> byTable = new ConcurrentHashMap<>();

    /** @param table as in the request, so perhaps with Iceberg's {@code @VERSION} */
    void add(String table, Rates request) {
        int mark = table.indexOf('@');
        String name = mark < 0 ? table : table.substring(0, mark);
        if (byTable.size() < MOST_TABLES || byTable.containsKey(name)) {
            byTable.merge(name, request, Rates::plus);
        }
    }

    /** To be called once a second. */
    void age() {
        byTable.keySet()
                .forEach(name -> byTable.computeIfPresent(
                        name,
                        (table, rates) -> rates.commitsPerMinute + rates.plansPerMinute < LEAST
                                ? null
                                : new Rates(DECAY * rates.commitsPerMinute, DECAY * rates.plansPerMinute)));
    }

    Map<String, Rates> current() {
        return Map.copyOf(byTable);
    }
}
