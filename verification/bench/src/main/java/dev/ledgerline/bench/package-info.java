/** Synthetic tables, and the benchmarks that drive Ledgerline with them. */
package dev.ledgerline.bench;
