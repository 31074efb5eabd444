/**
 * Real rows in real Parquet files: an analyst's and an operator's daily work, timed beside DuckDB on the same files.
 */
package dev.ledgerline.bench.rows;
