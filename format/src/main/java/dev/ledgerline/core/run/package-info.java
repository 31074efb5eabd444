/**
 * Runs: immutable lists of file entries, sorted by path and stored with their statistics as columns. This package
 * writes, reads, searches and merges them, and needs no schema to do so. {@code docs/format.md} gives the bytes.
 */
package dev.ledgerline.core.run;
