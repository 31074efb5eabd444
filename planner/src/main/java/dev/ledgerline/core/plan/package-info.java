/**
 * Plans: which live files a condition cannot rule out, and the reply that lists them.
 *
 * <p>Runs are pruned independently: by a column index, which also supplies the entries, or else by the bounds of parts
 * and blocks and then by rows, whose entries are read last. Start at
 * {@link dev.ledgerline.core.plan.Planner}.
 */
package dev.ledgerline.core.plan;
