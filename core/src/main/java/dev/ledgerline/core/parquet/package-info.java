/**
 * What a data file's footer says, and whether other engines can read the file as its table's rows. The log never opens a
 * data file, so a module that uses this package brings {@code parquet-format-structures} itself.
 */
package dev.ledgerline.core.parquet;
