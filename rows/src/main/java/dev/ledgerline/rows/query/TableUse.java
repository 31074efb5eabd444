package dev.ledgerline.rows.query;

/**
 * What a query does with one table.
 *
 * @param condition holds for every row that can affect the result, as a coordinator takes it
 * @param rowFilter the like in DuckDB's SQL
 */
record TableUse(String condition, String rowFilter) {}
