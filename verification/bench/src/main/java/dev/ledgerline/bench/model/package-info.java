/**
 * The synthetic shipment table as arithmetic. A file's entry is a function of the seed and its number, and the files
 * that a query may match can be listed without visiting the others. So answers are checked at any size by code that
 * shares nothing with the product's replay or pruning.
 */
package dev.ledgerline.bench.model;
