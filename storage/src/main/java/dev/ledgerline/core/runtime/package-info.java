/**
 * Time, randomness, locks and threads. The rest of the core takes them from here, so that a deterministic simulation
 * can replace them.
 */
package dev.ledgerline.core.runtime;
