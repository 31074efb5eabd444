package dev.ledgerline.parquet;

import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a footer tells of the program that wrote the file.
 *
 * @param hasReliableStatistics whether the writer is known to get its bounds and null counts right
 * @param mayMisorderDecimals unless it is known to get the bounds of decimals that it stores as bytes right
 * @param legacyCalendar whether dates and 64-bit timestamps are in Spark's legacy calendar
 * @param legacyInt96 whether INT96 timestamps are
 * @param timeZone the zone in which Spark wrote, which it records from version 3.2 on
 */
public record Origin(
        boolean hasReliableStatistics,
        boolean mayMisorderDecimals,
        boolean legacyCalendar,
        boolean legacyInt96,
        @Nullable String timeZone) {
    private static final String SPARK = "org.apache.spark.";

    /** The entries of a footer's metadata that matter here. */
    static final Set<String> KEYS =
            Set.of(SPARK + "version", SPARK + "legacyDateTime", SPARK + "legacyINT96", SPARK + "timeZone");

    /** Arrow before 4.0 compared their bytes without a sign, and Polars does so between pages. */
    private static final Pattern ORDERS_DECIMALS =
            Pattern.compile("parquet-mr|parquet-rs |delta-rs |DuckDB|parquet-cpp-arrow version (?![0-3]\\.)");

    private static final Pattern RELEASE = Pattern.compile("(?:(\\S+) version v?)?(\\d{1,6})\\.(\\d{1,3})");

    /**
     * The first release of each writer without a known fault. Before theirs, parquet-mr ordered text as signed bytes,
     * and Arrow misordered decimals and missed values of dictionary columns. So many others have got decimals wrong that
     * a list of the faulty writers would never be complete.
     */
    private static final Map<String, Integer> FIRST_RELIABLE =
            Map.of("parquet-mr", release(1, 10), "parquet-cpp-arrow", release(12, 0), "DuckDB", release(1, 0));

    public static Origin of(String createdBy, Map<String, String> metadata, boolean hasUndefinedBounds) {
        Matcher writer = RELEASE.matcher(createdBy);
        boolean reliable = !hasUndefinedBounds
                && writer.lookingAt()
                && writer.group(1) != null
                && release(writer) >= FIRST_RELIABLE.getOrDefault(writer.group(1), Integer.MAX_VALUE);
        boolean misorders = !ORDERS_DECIMALS.matcher(createdBy).lookingAt();

        Matcher spark = RELEASE.matcher(metadata.getOrDefault(SPARK + "version", ""));
        if (!spark.lookingAt()) {
            return new Origin(reliable, misorders, false, false, null);
        }
        return new Origin(
                reliable,
                misorders,
                release(spark) < release(3, 0) || metadata.containsKey(SPARK + "legacyDateTime"),
                release(spark) < release(3, 1) || metadata.containsKey(SPARK + "legacyINT96"),
                metadata.get(SPARK + "timeZone"));
    }

    /** Whether the writer may count each null of a dictionary column once for every page. */
    public static boolean miscountsNulls(String createdBy) {
        return createdBy.startsWith("Polars");
    }

    private static int release(Matcher version) {
        return release(Integer.parseInt(version.group(2)), Integer.parseInt(version.group(3)));
    }

    private static int release(int major, int minor) {
        return major * 1_000 + minor;
    }
}
