package dev.ledgerline.bench.model;

import java.time.Duration;
import java.time.LocalDate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * When files arrive, and what time their events have. The table's rows arrive evenly over 20 days, and files that
 * are appended later carry on at the same spacing. One file in 50 is one to five days late.
 */
public final class Arrivals {
    public static final int DAYS = 20;
    public static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    public static final long FIRST_DAY = LocalDate.of(2026, 12, 1).toEpochDay();
    public static final long START_MILLIS = FIRST_DAY * DAY_MILLIS;

    private static final long SPAN_MILLIS = DAYS * DAY_MILLIS;
    // Lateness takes few values, so that the late files of a time range can be listed.
    private static final int LAG_COUNT = 16;
    private static final long LAG_STEP_MILLIS = 22_345_678;

    static final long LONGEST_LAG_MILLIS = lag(LAG_COUNT - 1);

    private final long rows;
    private final long fileMillis;
    private final long key;
    private final Sprinkle late;

    Arrivals(long rows, long fileMillis, long key) {
        this.fileMillis = fileMillis;
        this.rows = rows;
        this.key = key;
        this.late = new Sprinkle(50, Hashes.of(key, -1));
    }

    public long arrivalMillis(long position) {
        return START_MILLIS + position * SPAN_MILLIS / rows;
    }

    /** The first position that arrives at or after this time; negative before the table began. */
    long positionAt(long millis) {
        return -Math.floorDiv((START_MILLIS - millis) * rows, SPAN_MILLIS);
    }

    long firstEventMillis(long position) {
        return arrivalMillis(position) - (late.marks(position) ? lagOf(position) : 0);
    }

    /** A file covers up to {@link TableSpec#fileMillis}, and ends with its partition's day. */
    long lastEventMillis(long position, long firstEventMillis) {
        long end = firstEventMillis + Hashes.below(Hashes.of(key + 1, position), fileMillis);
        return Math.min(end, (firstEventMillis / DAY_MILLIS + 1) * DAY_MILLIS - 1);
    }

    public long day(long position) {
        return firstEventMillis(position) / DAY_MILLIS;
    }

    /** Visits, once each, at least the positions below {@code limit} with events in {@code [fromMillis, toMillis]}. */
    void forEachNear(long fromMillis, long toMillis, long limit, LongConsumer visitor) {
        long earliest = fromMillis - fileMillis;
        long latest = Math.min(toMillis, arrivalMillis(limit)) + 1;
        long end = Math.min(limit, positionAt(latest));
        for (long position = Math.max(0, positionAt(earliest)); position < end; position++) {
            if (!late.marks(position)) {
                visitor.accept(position);
            }
        }
        for (int step = 0; step < LAG_COUNT; step++) {
            long lag = lag(step);
            late.forEach(positionAt(earliest + lag), Math.min(limit, positionAt(latest + lag)), position -> {
                if (lagOf(position) == lag) {
                    visitor.accept(position);
                }
            });
        }
    }

    /** By how much a file's events can precede its arrival, from the most down to nothing. */
    static LongStream lags() {
        return LongStream.concat(
                IntStream.range(0, LAG_COUNT).mapToLong(step -> lag(LAG_COUNT - 1 - step)), LongStream.of(0));
    }

    private long lagOf(long position) {
        return lag((int) Hashes.below(Hashes.of(key, position), LAG_COUNT));
    }

    private static long lag(int step) {
        return DAY_MILLIS + step * LAG_STEP_MILLIS;
    }
}
