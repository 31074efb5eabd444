/** Writes on their way to the sequencer: commits and merges. */
package dev.ledgerline.core.write;
