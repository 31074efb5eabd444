package dev.ledgerline.bench.model;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The analysts' questions. Keys follow a Zipf law: identifiers by a popularity that is unrelated to their value, times
 * and days by how recent they are. Sizes are such that the small plans hold up to 10,000 files in the main job. In
 * a larger table the ranges are narrower, which keeps them so until the files without statistics alone are too many.
 */
public final class Queries {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long LAST_DAY = Arrivals.FIRST_DAY + Arrivals.DAYS - 1;
    private static final long POPULAR_KEYS = 10_000_000;
    private static final int LISTED_VALUES = 1_000;
    private static final long WIDEST_RANGE_SLOTS = 8_192;
    /** Leaves some of the 10,000 to chance. */
    private static final long SMALL_PLAN_FILES = 9_600;
    /** Late appends never reach this far back, so what a merge plans does not depend on its read version. */
    public static final int SETTLED_DAYS = 14;

    private final Shipments table;
    private final boolean uniformKeys;
    private final long rows;
    private final long widestRangeSlots;
    private final long minuteMillis;

    public Queries(Shipments table) {
        this(table, false);
    }

    /** @param uniformKeys in place of the Zipf law */
    public Queries(Shipments table, boolean uniformKeys) {
        this.uniformKeys = uniformKeys;
        this.table = table;
        TableSpec spec = table.spec();
        this.rows = spec.rows();
        long room = Math.max(1_000, SMALL_PLAN_FILES - spec.files() / Shipments.FILES_PER_MISSING);
        this.widestRangeSlots = Math.min(WIDEST_RANGE_SLOTS, room);
        long longestMillis = room * Arrivals.DAYS * Arrivals.DAY_MILLIS / rows - spec.fileMillis() / 2;
        this.minuteMillis = spec.timesTheMainJob() == 1 ? MINUTE_MILLIS : Math.max(1, longestMillis / 3);
    }

    /** One {@code shipment_id} in all history. */
    public Query needle(RandomGenerator random) {
        long key = popularKey(random, 1);
        Journeys journeys = table.journeys();
        long id = table.isScattered(Columns.SHIPMENT_ID)
                ? journeys.id(Hashes.below(key, journeys.shipments()))
                : valueOf(key);
        return Query.range(Columns.SHIPMENT_ID, id, id);
    }

    /** A prefix or a range of {@code tracking_no}, or a range of {@code shipment_id} where that is narrow. */
    public Query rangeOrPrefix(RandomGenerator random) {
        long key = popularKey(random, 2);
        if (key % 2 == 0 && table.has(Columns.TRACKING_NO)) {
            long width = 1L << (4 * (3 + (key >>> 1) % 4));
            while (width > widestRangeSlots * NarrowValues.SLOT_WIDTH) {
                width >>= 4;
            }
            long low = valueOf(key) / width * width;
            return Query.range(Columns.TRACKING_NO, low, low + width - 1);
        }
        return narrowRange(key, widestRangeSlots);
    }

    /** One to three minutes of {@code event_time}, or less in a large table, before the file at {@code newestPosition} arrived. */
    public Query minutes(RandomGenerator random, long newestPosition) {
        long now = table.arrivals().arrivalMillis(newestPosition) / MINUTE_MILLIS;
        long end = (now + 1 - rank(random, Arrivals.DAYS * 24 * 60 - 3)) * MINUTE_MILLIS;
        return Query.range(Columns.EVENT_TIME, end - (1 + random.nextInt(3)) * minuteMillis, end - 1);
    }

    /** A day, and either its overweight shipments or a range of identifiers. */
    public Query dayAndColumn(RandomGenerator random) {
        long key = popularKey(random, 3);
        long heaviest = (long) ((Shipments.OUTLIER_WEIGHT_LIMIT - Shipments.USUAL_WEIGHT_LIMIT)
                / table.spec().timesTheMainJob());
        Query other = key % 2 == 0 && table.has(Columns.WEIGHT_KG)
                ? Query.range(
                        Columns.WEIGHT_KG,
                        Shipments.OUTLIER_WEIGHT_LIMIT - heaviest + Hashes.below(key, heaviest),
                        Query.OPEN)
                : narrowRange(key, WIDEST_RANGE_SLOTS * Arrivals.DAYS);
        long day = recentDay(random);
        return other.onDays(day, day);
    }

    /** A thousand values of {@code shipment_id} or {@code tracking_no}, from all over their range. */
    public Query longList(RandomGenerator random) {
        boolean ofNumbers =
                !table.has(Columns.TRACKING_NO) || (random.nextBoolean() && !table.isScattered(Columns.SHIPMENT_ID));
        long step = Math.max(2, rows * NarrowValues.SLOT_WIDTH / LISTED_VALUES);
        return Query.list(
                ofNumbers ? Columns.SHIPMENT_ID : Columns.TRACKING_NO, random.nextLong(step), step, LISTED_VALUES);
    }

    /** The hour before the file at {@code newestPosition} arrived, and anything since. */
    public Query lastHour(long newestPosition) {
        long now = table.arrivals().arrivalMillis(newestPosition) / 1_000 * 1_000;
        return Query.range(Columns.EVENT_TIME, now - 60 * MINUTE_MILLIS, Query.OPEN);
    }

    /** An hour in the settled past, with its day named too, as planners that go by partitions need it. */
    public Query pastHour() {
        long start = Arrivals.START_MILLIS + (3 * 24 + 10) * 60 * MINUTE_MILLIS;
        long day = start / Arrivals.DAY_MILLIS;
        return Query.range(Columns.EVENT_TIME, start, start + 60 * MINUTE_MILLIS - 1)
                .onDays(day, day);
    }

    public Query wholeDay(RandomGenerator random) {
        long day = recentDay(random);
        return Query.ALL.onDays(day, day);
    }

    /** Ranges of {@code event_time} that between them hold every file at the positions {@code [from, to)}. */
    public List<Query> holding(long from, long to) {
        List<Query> ranges = new ArrayList<>();
        for (long lag : from < to ? Arrivals.lags().toArray() : new long[0]) {
            long low = table.arrivals().arrivalMillis(from) - lag;
            if (!ranges.isEmpty() && ranges.get(ranges.size() - 1).high() >= low) {
                low = ranges.remove(ranges.size() - 1).low();
            }
            ranges.add(Query.range(Columns.EVENT_TIME, low, table.arrivals().arrivalMillis(to) - lag));
        }
        return ranges;
    }

    /** How many merges of this size fit side by side without sharing a file. */
    public int mergesThatFit(long files) {
        return (int) (SETTLED_DAYS / mergeDays(files));
    }

    /** The condition of the merge with this index, which plans about {@code files} files. */
    public Query merge(int index, long files) {
        long first = Arrivals.FIRST_DAY + index * mergeDays(files);
        long start = first * Arrivals.DAY_MILLIS;
        return Query.range(Columns.EVENT_TIME, start, start + mergeMillis(files) - 1)
                .onDays(first, first + mergeDays(files) - 1);
    }

    private long mergeMillis(long files) {
        double share = (double) files / table.spec().files();
        return Math.max(1, Math.round(share * Arrivals.DAYS * 86_400)) * 1_000;
    }

    private long mergeDays(long files) {
        return (mergeMillis(files) + Arrivals.DAY_MILLIS - 1) / Arrivals.DAY_MILLIS;
    }

    /** A range whose width is spread evenly on a logarithmic scale. */
    private Query narrowRange(long key, long mostSlots) {
        boolean tracking = table.isScattered(Columns.SHIPMENT_ID) || (key % 4 == 1 && table.has(Columns.TRACKING_NO));
        Column column = tracking ? Columns.TRACKING_NO : Columns.SHIPMENT_ID;
        double slots = Math.pow((double) mostSlots, Hashes.fraction(Hashes.of(key, 0)));
        long low = valueOf(key);
        return Query.range(column, low, low + (long) (slots * NarrowValues.SLOT_WIDTH));
    }

    private long valueOf(long key) {
        return Hashes.below(key, rows * NarrowValues.SLOT_WIDTH);
    }

    private long popularKey(RandomGenerator random, int family) {
        return Hashes.of(Hashes.of(table.spec().seed(), -family), rank(random, POPULAR_KEYS));
    }

    private long recentDay(RandomGenerator random) {
        return LAST_DAY + 1 - rank(random, Arrivals.DAYS);
    }

    private long rank(RandomGenerator random, long ranks) {
        return uniformKeys ? 1 + random.nextLong(ranks) : zipf(random, ranks);
    }

    /** A rank from 1 to {@code ranks}, with a chance close to inversely proportional to it. */
    private static long zipf(RandomGenerator random, long ranks) {
        return Math.min(ranks, (long) Math.pow(ranks + 1.0, random.nextDouble()));
    }
}
