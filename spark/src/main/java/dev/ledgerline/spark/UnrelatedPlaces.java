package dev.ledgerline.spark;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;

/** Tells the folders and tables that cannot hold what this application has read of one table. Thread-safe. */
final class UnrelatedPlaces {
    private static final int MOST_KEPT = 1000;

    /**
     * A write of the application.
     *
     * @param version the one that it made, if it wrote to a table
     */
    record Filling(long beganMillis, long endedMillis, long version) {
        /** An older file has been moved there. */
        boolean madeAllOf(LogicalPlan leaf) {
            return Places.isTableAt(version, leaf)
                    || (Places.firstWritten(leaf) >= beganMillis && Places.lastWritten(leaf) <= endedMillis);
        }
    }

    /** Those that the application has filled anew, from such places alone. */
    private final Map<Source.Stored, Filling> filled = new LinkedHashMap<>();

    private long firstReadMillis = Long.MAX_VALUE;

    /** From then on, rows of the table may have left Spark's sight. */
    synchronized void readAt(long millis) {
        firstReadMillis = Math.min(firstReadMillis, millis);
    }

    synchronized void written(Source.Stored place, boolean isUnrelated, Filling write) {
        filled.remove(place);
        if (isUnrelated) {
            filled.put(place, write);
        }
        if (filled.size() > MOST_KEPT) {
            filled.remove(filled.keySet().iterator().next());
        }
    }

    /** Whether they have all the stored rows that this leaf of a plan gives. */
    synchronized boolean cover(LogicalPlan leaf) {
        List<Source.Stored> places = Places.readBy(leaf);
        long written = Places.lastWritten(leaf);
        return !Provenance.isRdd(leaf)
                && places.stream()
                        .allMatch(place -> written < firstReadMillis
                                || (filled.containsKey(place)
                                        && filled.get(place).madeAllOf(leaf)));
    }
}
