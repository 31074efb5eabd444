package dev.ledgerline.spark;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;

/** Tells the folders and tables that cannot hold what this application has read of one table. Thread-safe. */
final class UnrelatedPlaces {
    private static final int MOST_KEPT = 1000;

    /** When the application had filled each of them anew, from such places alone. */
    private final Map<Source.Stored, Long> filledMillis = new LinkedHashMap<>();

    private long firstReadMillis = Long.MAX_VALUE;

    /** From then on, rows of the table may have left Spark's sight. */
    synchronized void readAt(long millis) {
        firstReadMillis = Math.min(firstReadMillis, millis);
    }

    synchronized void written(Source.Stored place, boolean isUnrelated, long millis) {
        filledMillis.remove(place);
        if (isUnrelated) {
            filledMillis.put(place, millis);
        }
        if (filledMillis.size() > MOST_KEPT) {
            filledMillis.remove(filledMillis.keySet().iterator().next());
        }
    }

    /** Whether they have all the stored rows that this leaf of a plan gives. */
    synchronized boolean cover(LogicalPlan leaf) {
        List<Source.Stored> places = Places.readBy(leaf);
        long written = Places.lastWritten(leaf);
        return !Provenance.isRdd(leaf)
                && places.stream()
                        .allMatch(place -> written < firstReadMillis
                                || (!Places.isTimeTravel(leaf) && written <= filledMillis.getOrDefault(place, 0L)));
    }
}
