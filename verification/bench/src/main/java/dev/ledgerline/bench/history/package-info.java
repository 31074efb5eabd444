/**
 * What the clients of a benchmark saw, and what follows from it. Load generators only record; answers are checked and
 * latencies summed up afterwards, so checking takes no time from the run and histories from many machines merge.
 */
package dev.ledgerline.bench.history;
