package dev.ledgerline.rows.query;

import org.jspecify.annotations.Nullable;

/**
 * What a query does with one table.
 *
 * @param condition holds for every row that can affect the result, as a coordinator takes it
 * @param rowFilter the like in DuckDB's SQL
 * @param isScannedOnce false if that is unknown
 * @param mayStopEarly whether each scan feeds a {@code LIMIT} through steps that need not see all rows
 * @param aggregates null unless a summary of the table can answer the query
 */
record TableUse(
        String condition,
        String rowFilter,
        boolean isScannedOnce,
        boolean mayStopEarly,
        @Nullable Aggregates aggregates) {
    static final TableUse UNKNOWN = new TableUse(Pushdown.ALL, Pushdown.ALL, false, false, null);
}
