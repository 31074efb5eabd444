package dev.ledgerline.bench.relay;

import java.util.Locale;
import java.util.random.RandomGenerator;

/** The stores of the main job. */
public enum Profile {
    /** A local file system, with no relay. */
    DIRECTORY,
    /** Amazon's published times, with an assumed share of stalls. */
    DISTANT,
    /** The distant store with Amazon's name and {@linkplain RateLimits limits}. Coordinators reach it by TLS, at several addresses. */
    AMAZON,
    /** One server nearby, behind a link that all its clients share. */
    NARROW;

    /** The 99th percentile of the standard normal distribution. */
    private static final double Z_99 = 2.326348;

    private static final int REQUESTS_PER_STALL = 200;

    /** The time that is added to one request. */
    long drawDelayNanos(boolean isRead, RandomGenerator random) {
        double millis =
                switch (this) {
                    case DIRECTORY -> 0;
                    case NARROW -> 10;
                    case DISTANT, AMAZON ->
                        (isRead ? logNormal(25, 100, random) : logNormal(50, 140, random))
                                + (random.nextInt(REQUESTS_PER_STALL) == 0 ? random.nextDouble(200, 1_000) : 0);
                };
        return (long) (millis * 1e6);
    }

    double bytesPerSecond() {
        return switch (this) {
            case DIRECTORY -> Double.POSITIVE_INFINITY;
            case DISTANT, AMAZON -> 85e6;
            case NARROW -> 200e6;
        };
    }

    /** Whether {@link #bytesPerSecond} is for all connections and both directions together, or for each connection. */
    boolean sharesBandwidth() {
        return this == NARROW;
    }

    private static double logNormal(double p50, double p99, RandomGenerator random) {
        return p50 * Math.exp(random.nextGaussian() * Math.log(p99 / p50) / Z_99);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
