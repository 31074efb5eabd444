/** Checks a stored table, and prints its objects. */
package dev.ledgerline.core.verify;
