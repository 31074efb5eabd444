/** Plans scans, and reads their files. */
package dev.ledgerline.spark.scan;
