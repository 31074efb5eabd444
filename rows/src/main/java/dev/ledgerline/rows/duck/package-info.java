/**
 * Embedded DuckDB: a private database for each operation, and the SQL text for Ledgerline's names, types and values.
 */
package dev.ledgerline.rows.duck;
