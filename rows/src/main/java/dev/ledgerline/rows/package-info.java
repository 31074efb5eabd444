/**
 * Rows in and out of tables, through embedded DuckDB. {@link dev.ledgerline.rows.Rows} is the entry point. This code
 * runs in the command line, in workers and in ingest programs, never in a coordinator.
 */
package dev.ledgerline.rows;
