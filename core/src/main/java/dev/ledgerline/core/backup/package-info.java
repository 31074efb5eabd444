/** Copies a table out of its store, and makes a table of a copy. */
package dev.ledgerline.core.backup;
