/** The main job, and a benchmark for each of the other targets. Every one checks the answers that it times. */
package dev.ledgerline.bench.parts;
