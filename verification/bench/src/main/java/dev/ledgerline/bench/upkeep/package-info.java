/** Writers, corrections and automatic upkeep at once on real rows, with every version checked against a model. */
package dev.ledgerline.bench.upkeep;
