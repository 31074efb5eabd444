/** What a statement has read, and which commits of others it conflicts with. */
package dev.ledgerline.spark.transaction;
