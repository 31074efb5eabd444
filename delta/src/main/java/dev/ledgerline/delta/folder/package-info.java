/** A folder of Parquet files, as the source of an import. */
package dev.ledgerline.delta.folder;
