package dev.ledgerline.bench.relay;

import dev.ledgerline.bench.Lines;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** What a relay has carried, and the times that it really gave, by kind of request. Thread-safe. */
final class Tally {
    /**
     * One request that the server answered.
     *
     * @param key of its object, or the prefix of a listing
     * @param addedNanos how long it was held, apart from the time that its bytes took
     * @param serverNanos from its last byte until the server's reply began
     */
    record Passage(
            String kind,
            String key,
            long drawnNanos,
            long addedNanos,
            long serverNanos,
            long bytesUp,
            long bytesDown) {}

    private static final class Row {
        final Histogram added = new Histogram(3);
        final Histogram error = new Histogram(3);
        final Histogram server = new Histogram(3);
        long bytesUp;
        long bytesDown;
    }

    private final Map<String, Row> rows = new TreeMap<>();
    private Bill bill = new Bill();
    private long sinceNanos = System.nanoTime();

    synchronized void add(Passage passage) {
        Row row = rows.computeIfAbsent(passage.kind(), unused -> new Row());
        row.added.recordValue(passage.addedNanos() / 1_000);
        row.error.recordValue(Math.abs(passage.addedNanos() - passage.drawnNanos()) / 1_000);
        row.server.recordValue(passage.serverNanos() / 1_000);
        bill.add(passage.kind(), passage.key());
        row.bytesUp += passage.bytesUp();
        row.bytesDown += passage.bytesDown();
    }

    synchronized void clear() {
        rows.clear();
        bill = new Bill();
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
        bill.print(seconds, out);
        return text.toString();
    }

    private static double millis(Histogram micros, double percentile) {
        return micros.getValueAtPercentile(percentile) / 1e3;
    }
}
