package dev.ledgerline.bench.history;

import java.util.List;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;

/** A summary of some waits, in milliseconds. */
public record Latencies(long count, double p50, double p99, double max) {
    public static Latencies ofWaits(List<Observation> observations) {
        return of(observations, Observation::waitMicros);
    }

    public static <T> Latencies of(List<T> items, ToLongFunction<T> micros) {
        Histogram histogram = new Histogram(3);
        items.forEach(item -> histogram.recordValue(Math.max(0, micros.applyAsLong(item))));
        return new Latencies(
                items.size(),
                histogram.getValueAtPercentile(50) / 1e3,
                histogram.getValueAtPercentile(99) / 1e3,
                histogram.getMaxValue() / 1e3);
    }
}
