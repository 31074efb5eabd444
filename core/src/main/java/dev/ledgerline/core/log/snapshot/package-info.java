/**
 * The live files of a version as runs with dead rows, and the look-ups that keep them so. Adds and removes are
 * reconciled here, once, so that a plan never merges runs and never reads a removal record.
 */
package dev.ledgerline.core.log.snapshot;
