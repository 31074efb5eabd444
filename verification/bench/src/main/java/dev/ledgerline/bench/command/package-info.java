/**
 * The commands {@code synth}, {@code bench} and {@code demo}. They read options and print; the work is done elsewhere.
 */
package dev.ledgerline.bench.command;
