/** Which versions of a table a frame's rows came from. */
package dev.ledgerline.spark.transaction.provenance;
