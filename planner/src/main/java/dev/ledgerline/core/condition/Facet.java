package dev.ledgerline.core.condition;

import dev.ledgerline.api.schema.DataType;

/**
 * One way to see every file as an interval of keys. A file may have no interval, and then no test keeps it; a missing
 * statistic leaves that end of the interval open.
 *
 * @param column the leaf's ordinal or, for the partition aspects, the column's place in the partitioning
 * @param name the column's name, for people
 */
public record Facet(Aspect aspect, int column, DataType type, String name) {
    public enum Aspect {
        /** From the minimum to the greatest value that the maximum covers; no interval if every row is null. */
        VALUES,
        /** An open interval, unless every row is null. */
        NOT_ALL_NULL,
        /** The null count, as a point. */
        NULL_COUNT,
        /** The partition value, as a point; no interval if it is null. */
        PARTITION_VALUE,
        /** An open interval, if the partition value is null. */
        NULL_PARTITION
    }
}
