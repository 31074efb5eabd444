package dev.ledgerline.bench.relay;

import dev.ledgerline.bench.Lines;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** What a relay has carried, and the times that it really gave, by kind of request. Thread-safe. */
final class Tally {
    /**
     * One request that the server answered.
     *
     * @param addedNanos how long it was held, apart from the time that its bytes took
     * @param serverNanos from its last byte until the server's reply began
     */
    record Passage(String kind, long drawnNanos, long addedNanos, long serverNanos, long bytesUp, long bytesDown) {}

    private static final class Row {
        final Histogram added = new Histogram(3);
        final Histogram error = new Histogram(3);
        final Histogram server = new Histogram(3);
        long bytesUp;
        long bytesDown;
    }

    // S3 Standard in us-east-1.
    private static final double DOLLARS_PER_READ = 0.4e-6;
    private static final double DOLLARS_PER_WRITE = 5e-6;

    private static final Duration MONTH = Duration.ofDays(30);

    private final Map<String, Row> rows = new TreeMap<>();
    private long sinceNanos = System.nanoTime();

    synchronized void add(Passage passage) {
        Row row = rows.computeIfAbsent(passage.kind(), unused -> new Row());
        row.added.recordValue(passage.addedNanos() / 1_000);
        row.error.recordValue(Math.abs(passage.addedNanos() - passage.drawnNanos()) / 1_000);
        row.server.recordValue(passage.serverNanos() / 1_000);
        row.bytesUp += passage.bytesUp();
        row.bytesDown += passage.bytesDown();
    }

    synchronized void clear() {
        rows.clear();
        sinceNanos = System.nanoTime();
    }

    synchronized String report() {
        return report((System.nanoTime() - sinceNanos) / 1e9);
    }

    synchronized String report(double seconds) {
        StringWriter text = new StringWriter();
        PrintWriter out = new PrintWriter(text);
        Lines.print(
                out, "The store's requests in %.0f s. The relay added these times to the server's own, in ms", seconds);
        Lines.print(
                out,
                "%-12s %9s %9s %9s %9s %9s %9s %10s %11s %11s",
                "kind",
                "requests",
                "MB up",
                "MB down",
                "added p50",
                "p99",
                "max",
                "error p99",
                "server p50",
                "server p99");
        rows.forEach((kind, row) -> Lines.print(
                out,
                "%-12s %,9d %,9.1f %,9.1f %9.1f %9.1f %9.1f %10.2f %11.1f %11.1f",
                kind,
                row.added.getTotalCount(),
                row.bytesUp / 1e6,
                row.bytesDown / 1e6,
                millis(row.added, 50),
                millis(row.added, 99),
                millis(row.added, 100),
                millis(row.error, 99),
                millis(row.server, 50),
                millis(row.server, 99)));
        printBill(seconds, out);
        return text.toString();
    }

    /** Deletes and the server's own failures are free. */
    private void printBill(double seconds, PrintWriter out) {
        double reads = count("(GET|HEAD|OPTIONS)( range| 4..)?") / seconds;
        double writes = count("(PUT|POST|LIST)( 4..)?") / seconds;
        Lines.print(
                out,
                "A month of these requests at Amazon's prices: $%,.0f (%,.1f reads and %,.1f writes or listings a second)",
                (reads * DOLLARS_PER_READ + writes * DOLLARS_PER_WRITE) * MONTH.toSeconds(),
                reads,
                writes);
    }

    private long count(String kinds) {
        return rows.entrySet().stream()
                .filter(row -> row.getKey().matches(kinds))
                .mapToLong(row -> row.getValue().added.getTotalCount())
                .sum();
    }

    private static double millis(Histogram micros, double percentile) {
        return micros.getValueAtPercentile(percentile) / 1e3;
    }
}
