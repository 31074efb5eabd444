/** Streams into and out of a table, and its feed of changes. */
package dev.ledgerline.spark.stream;
