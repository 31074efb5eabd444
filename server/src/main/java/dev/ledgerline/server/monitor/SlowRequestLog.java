package dev.ledgerline.server.monitor;

import dev.ledgerline.core.runtime.Phase;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs where slow requests spent their time: for each operation, the slowest of each period. Thread-safe. */
final class SlowRequestLog {
    private static final Logger LOG = LoggerFactory.getLogger(SlowRequestLog.class);
    private static final long SLOW_MILLIS = 250;
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** The slowest of {@code count}. */
    private record Slow(long count, String table, long nanos, Map<Phase, Long> spent) {
        Slow plus(Slow other) {
            Slow worse = other.nanos > nanos ? other : this;
            return new Slow(count + other.count, worse.table, worse.nanos, worse.spent);
        }

        String phases() {
            return spent.entrySet().stream()
                    .filter(phase -> phase.getValue() >= NANOS_PER_MILLI)
                    .sorted(Map.Entry.<Phase, Long>comparingByValue().reversed())
                    .map(phase -> phase.getKey().label() + " " + phase.getValue() / NANOS_PER_MILLI)
                    .collect(Collectors.joining(", "));
        }
    }

    private final Map<String, Slow> byOperation = new TreeMap<>();

    void add(String operation, String table, long nanos, Map<Phase, Long> spent) {
        if (nanos > SLOW_MILLIS * NANOS_PER_MILLI) {
            synchronized (this) {
                byOperation.merge(operation, new Slow(1, table, nanos, spent), Slow::plus);
            }
        }
    }

    void endPeriod() {
        Map<String, Slow> ended;
        synchronized (this) {
            ended = new TreeMap<>(byOperation);
            byOperation.clear();
        }
        ended.forEach((operation, slow) -> LOG.info(
                "A {} on '{}' took {} ms: {}. It was the slowest of {} over {} ms.",
                operation,
                slow.table,
                slow.nanos / NANOS_PER_MILLI,
                slow.phases(),
                slow.count,
                SLOW_MILLIS));
    }
}
