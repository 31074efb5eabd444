/**
 * Column indexes, for conditions that block bounds cannot prune because the column is unrelated to the path.
 *
 * <p>An index holds the same intervals as a section's blocks, regrouped into small pages of similar intervals, under a
 * tree of the pages' hulls. So its answers are exact. Indexes are files in the local cache: made for the columns that
 * plans ask for, checksummed, and never needed for a right answer.
 */
package dev.ledgerline.core.index;
