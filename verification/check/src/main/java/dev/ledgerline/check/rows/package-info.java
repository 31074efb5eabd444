/** Real Parquet rows, worked through the command line while the faults last. */
package dev.ledgerline.check.rows;
