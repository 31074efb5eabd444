/**
 * A cluster of real ledgers, workers and clients over a faulty store, of which exactly one thread runs at a time. A
 * seed decides everything, so a failure can be run again. Start at {@link dev.ledgerline.core.simulation.Simulation}.
 */
package dev.ledgerline.core.simulation;
