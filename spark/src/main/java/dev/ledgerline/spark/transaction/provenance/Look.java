package dev.ledgerline.spark.transaction.provenance;

import dev.ledgerline.spark.Source;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A read of a table whose rows may have left Spark's sight.
 *
 * @param where null is all files
 * @param columns null is all
 * @param query a hash of what was asked, whatever the version
 * @param shape a hash of its steps, without their expressions
 */
public record Look(
        Source.Way way,
        long version,
        @Nullable String where,
        @Nullable Set<String> columns,
        int query,
        int shape,
        Gave gave) {

    /** What the program is known to have got. */
    enum Gave {
        UNKNOWN,
        /** The whole result of the query. */
        RESULT,
        /** Every row of the table, in these columns. */
        TABLE
    }

    /** A read that Spark announced no query for. It may have given all, or nothing. */
    static Look unannounced(Source.Way way, long version, @Nullable String where, @Nullable Set<String> columns) {
        return new Look(way, version, where, columns, Objects.hash(where, columns), 0, Gave.UNKNOWN);
    }

    /** Whether this is known to have given the program again all that it can have got from {@code earlier}. */
    boolean givesAgain(Look earlier) {
        boolean hasColumns = columns == null || (earlier.columns != null && columns.containsAll(earlier.columns));
        return (gave != Gave.UNKNOWN && query == earlier.query) || (gave == Gave.TABLE && hasColumns);
    }

    public boolean mayHaveGivenAnyOf(Set<String> names) {
        return columns == null
                || names.contains(Source.Listed.ANY_COLUMN)
                || columns.stream().anyMatch(column -> names.stream().anyMatch(column::equalsIgnoreCase));
    }

    Look ofAllFiles() {
        return new Look(way, version, null, null, 0, shape, Gave.UNKNOWN);
    }
}
