/** Checks in the store that a term is still the newest, and that the log is the one that this process knows. */
package dev.ledgerline.core.proof;
