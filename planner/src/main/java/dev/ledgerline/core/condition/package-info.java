/**
 * Conditions on a table's rows, turned into rules about its files.
 *
 * <p>SQL text becomes an {@link dev.ledgerline.core.condition.Expression}, which is bound to a schema as a
 * {@link dev.ledgerline.core.condition.Rule}. Binding removes {@code NOT}, literals and types: what remains is
 * {@code AND} and {@code OR} over one kind of test, the {@link dev.ledgerline.core.condition.Staircase}. Nothing here
 * reads a file's statistics.
 */
package dev.ledgerline.core.condition;
