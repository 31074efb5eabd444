/** Writes data files, and commits them. */
package dev.ledgerline.spark.write;
