/** Statements that change rows: DELETE, UPDATE and MERGE. */
package dev.ledgerline.spark.dml;
