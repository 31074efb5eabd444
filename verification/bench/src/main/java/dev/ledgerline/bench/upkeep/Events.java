package dev.ledgerline.bench.upkeep;

import dev.ledgerline.rows.duck.Sql;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Tracking events. All of an event but its revision is a function of its number, and a file's shipments lie far apart. */
final class Events {
    static final int ROWS_PER_FILE = 100;
    static final String KEY = "event_id";
    static final String CLUSTER_COLUMN = "shipment_id";

    /** At ten times the user's rate, a partition lasts five minutes. */
    private static final long ROWS_PER_DAY = 15_000_000;

    private static final int MOVING_SHIPMENTS = 100_003;
    private static final int SCATTER = 7919;

    /** Each column that follows from {@link #KEY}, with its SQL. */
    private static final Map<String, String> DERIVED = new TreeMap<>(Map.of(
            CLUSTER_COLUMN,
            "event_id // 30 + event_id * " + SCATTER + " % " + MOVING_SHIPMENTS,
            "day",
            "event_id // " + ROWS_PER_DAY,
            "carrier",
            "'carrier-' || hash(8 * event_id) % 40",
            "depot",
            "'depot-' || hash(8 * event_id + 1) % 900",
            "tracking_code",
            "md5(event_id::VARCHAR)",
            "weight_kg",
            "(hash(8 * event_id + 2) % 100000) / 100",
            "pieces",
            "(hash(8 * event_id + 3) % 12)::INTEGER"));

    private Events() {}

    /** @param numbers a query with the one column {@link #KEY} */
    static String select(String numbers, long revision) {
        return "SELECT event_id, %s::BIGINT AS revision, %s FROM (%s)"
                .formatted(
                        revision,
                        Sql.list(DERIVED.keySet(), name -> DERIVED.get(name) + " AS " + Sql.name(name)),
                        numbers);
    }

    static String range(long first, long count) {
        return "SELECT range AS event_id FROM range(%s, %s)".formatted(first, first + count);
    }

    /** A condition that holds for a row whose columns all fit its number. */
    static String isSound() {
        return DERIVED.keySet().stream()
                .map(name -> "%s IS NOT DISTINCT FROM (%s)".formatted(Sql.name(name), DERIVED.get(name)))
                .collect(Collectors.joining(" AND "));
    }

    static long dayOf(long event) {
        return event / ROWS_PER_DAY;
    }

    static long shipmentOf(long event) {
        return event / 30 + event * SCATTER % MOVING_SHIPMENTS;
    }
}
