/**
 * A read-only connector for Trino. Its coordinator cuts a plan into ranges of paths. Each worker lists its ranges, fetches
 * the files through Ledgerline's stores, and decodes them with Trino's Parquet reader.
 */
package dev.ledgerline.trino;
