/** Decides which columns of a table are indexed, and has their stored indexes built and deleted. */
package dev.ledgerline.core.upkeep.indexing;
