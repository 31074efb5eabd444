/** Merges runs of files and records in the background, here or on workers. */
package dev.ledgerline.core.upkeep.compaction;
