/**
 * A run's key index: for each key column, the sorted postings (hash of a key, row). It cannot be derived from the rest of
 * the run. This package knows rows only as numbers; {@code run} gives it a place and says how a merge renumbers them.
 */
package dev.ledgerline.core.keys;
