/** What a data file's footer says, and whether other engines can read the file as its table's rows. */
package dev.ledgerline.parquet;
