/** Writes the model's files to a store as runs, the way a worker does, without passing through JSON. */
package dev.ledgerline.bench.synth;
