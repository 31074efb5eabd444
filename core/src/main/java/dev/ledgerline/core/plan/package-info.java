/**
 * Plans: which live files a condition cannot rule out, and the reply that lists them.
 *
 * <p>Runs are pruned independently, a section at a time: by the parts' bounds, then by a column index or else the
 * blocks' bounds and rows. Dead rows are taken out next, and paths are read last. Start at
 * {@link dev.ledgerline.core.plan.Planner}.
 */
package dev.ledgerline.core.plan;
