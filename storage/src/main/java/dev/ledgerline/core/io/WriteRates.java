package dev.ledgerline.core.io;

import dev.ledgerline.core.runtime.Platform;
import java.util.LinkedHashMap;
import java.util.Map;

/** Tells the folders that get a stream of writes from those that get one now and then. Only speed depends on it. Thread-safe. */
final class WriteRates {
    /** A writer that commits without a pause reaches this on S3. */
    private static final double BUSY_PER_SECOND = 10;

    private static final int MOST_FOLDERS = 256;

    private record Rate(double perSecond, long nanos) {}

    private final Platform platform;
    private final Map<String, Rate> rates = new LinkedHashMap<>();

    WriteRates(Platform platform) {
        this.platform = platform;
    }

    /** Counts a write, and returns whether its folder has been busy for about a second. */
    synchronized boolean countIn(String folder) {
        long nowNanos = platform.nanoTime();
        Rate last = rates.remove(folder);
        double perSecond = 1 + (last == null ? 0 : last.perSecond * Math.exp((last.nanos - nowNanos) / 1e9));
        rates.put(folder, new Rate(perSecond, nowNanos));
        if (rates.size() > MOST_FOLDERS) {
            rates.remove(rates.keySet().iterator().next());
        }
        return perSecond >= BUSY_PER_SECOND;
    }
}
