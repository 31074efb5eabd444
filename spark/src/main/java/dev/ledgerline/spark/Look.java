package dev.ledgerline.spark;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A read of a table whose rows left Spark's sight.
 *
 * @param where null is all files
 * @param givesRows false if the program only got a summary or a sample
 */
record Look(Source.Way way, long version, @Nullable String where, Set<String> columns, boolean givesRows) {

    /** Whether the program could make from this all that it made from {@code earlier}, for the rows in both. */
    boolean showsAsMuchAs(Look earlier) {
        return way == earlier.way
                && (way == Source.Way.RDD
                        || (columns.containsAll(earlier.columns) && (givesRows || !earlier.givesRows)));
    }

    boolean hasTheRowsOf(Look earlier) {
        return way == Source.Way.RDD || where == null || where.equals(earlier.where);
    }

    Look ofAllFiles() {
        return new Look(way, version, null, columns, givesRows);
    }
}
