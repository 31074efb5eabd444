/**
 * Column indexes: for one run and one column, a tree whose leaves hold the run's entries again, grouped by their bounds.
 * An index is derived from its run, so a missing or damaged one costs only time.
 *
 * <p>{@link dev.ledgerline.core.index.IndexBuilder} stores one, {@link dev.ledgerline.core.index.ColumnIndex} opens it
 * and {@link dev.ledgerline.core.index.IndexReader} searches it.
 */
package dev.ledgerline.core.index;
