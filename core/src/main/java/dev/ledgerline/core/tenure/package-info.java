/** Tenures: one process's right to all its terms, which one record ends and one look proves. */
package dev.ledgerline.core.tenure;
