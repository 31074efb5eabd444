package dev.ledgerline.bench.relay;

import dev.ledgerline.bench.Lines;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** What requests would cost on Amazon's S3, by the objects that they were for. Deletes and the server's own failures are free. */
final class Bill {
    /** The benchmark's own. */
    private static final String PROBES = "/_synth/round-trips-";

    private static final Duration MONTH = Duration.ofDays(30);
    private static final int ITEMS_SHOWN = 30;
    private static final Pattern TABLE = Pattern.compile("^[^/]+/(_catalog/)?[^_/][^/]*/");
    private static final Pattern NUMBER = Pattern.compile("[0-9a-f]{8,}([-_][0-9a-f]+\\b)*|\\d+");

    /** Those of S3 Standard in us-east-1. */
    private enum Price {
        READ("(GET|HEAD|OPTIONS)( range| 4..)?", 0.4e-6),
        WRITE("(PUT|POST|LIST)( 4..)?", 5e-6);

        final Pattern kinds;
        final double dollars;

        Price(String kinds, double dollars) {
            this.kinds = Pattern.compile(kinds);
            this.dollars = dollars;
        }
    }

    private record Item(Price price, String kind, String objects) {}

    private final Map<Item, Long> counts = new HashMap<>();

    void add(String kind, String key) {
        for (Price price : Price.values()) {
            if (price.kinds.matcher(kind).matches() && !key.contains(PROBES)) {
                String objects =
                        NUMBER.matcher(TABLE.matcher(key).replaceFirst("$1*/")).replaceAll("#");
                counts.merge(new Item(price, kind, objects), 1L, Long::sum);
            }
        }
    }

    void print(double seconds, PrintWriter out) {
        double months = seconds / MONTH.toSeconds();
        Lines.print(out, "%-12s %9s %9s  %s", "dearest", "a second", "$ a month", "objects");
        counts.keySet().stream()
                .sorted(Comparator.comparingDouble(this::dollars).reversed())
                .limit(ITEMS_SHOWN)
                .forEach(item -> Lines.print(
                        out,
                        "%-12s %,9.1f %,9.1f  %s",
                        item.kind,
                        counts.getOrDefault(item, 0L) / seconds,
                        dollars(item) / months,
                        item.objects));
        Lines.print(
                out,
                "A month of these requests at Amazon's prices: $%,.0f (%,.1f reads and %,.1f writes or listings a second)",
                counts.keySet().stream().mapToDouble(this::dollars).sum() / months,
                count(Price.READ) / seconds,
                count(Price.WRITE) / seconds);
    }

    private double dollars(Item item) {
        return counts.getOrDefault(item, 0L) * item.price.dollars;
    }

    private long count(Price price) {
        return counts.entrySet().stream()
                .filter(entry -> entry.getKey().price == price)
                .mapToLong(Map.Entry::getValue)
                .sum();
    }
}
