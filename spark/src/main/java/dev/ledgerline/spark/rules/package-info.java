/** Rules for Spark's parser and analyzer. */
package dev.ledgerline.spark.rules;
