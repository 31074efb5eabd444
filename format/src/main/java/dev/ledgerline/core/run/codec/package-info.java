/** Vectors of values and their encodings, with the constants and limits of the run format. */
package dev.ledgerline.core.run.codec;
