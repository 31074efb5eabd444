/** Checkpoints, and how rewritten runs enter the log. */
package dev.ledgerline.core.upkeep.checkpoint;
