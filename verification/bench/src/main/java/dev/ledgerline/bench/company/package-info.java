/** Many small tables beside the main one. */
package dev.ledgerline.bench.company;
