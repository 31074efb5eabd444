package dev.ledgerline.spark.scan;

import java.util.List;
import org.apache.spark.sql.sources.Filter;

/**
 * What Spark has pushed into a scan, besides its columns and the condition on its files.
 *
 * @param partitions Spark leaves this test to the scan
 * @param needsFewRows whether a small {@code LIMIT} follows
 * @param hasFixedTasks whether the user has chosen the number of files in a task
 */
public record Pushed(
        List<Filter> rowGroupFilters, PartitionFilter partitions, boolean needsFewRows, boolean hasFixedTasks) {
    /** Every row of the planned files, with a task for each slice. */
    public static final Pushed NOTHING = new Pushed(List.of(), PartitionFilter.ALL, false, true);
}
