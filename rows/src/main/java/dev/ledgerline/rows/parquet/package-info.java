/**
 * Parquet files as any writer leaves them: what their footers say, how far that can be trusted, and the SQL that reads
 * their values unchanged or refuses them.
 */
package dev.ledgerline.rows.parquet;
