/** Merges runs into one: paths first, then one column at a time. */
package dev.ledgerline.core.run.merge;
