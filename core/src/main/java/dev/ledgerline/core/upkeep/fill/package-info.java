/** Reads keys from data files: to fill them in for entries that came without, and to check those that did not. */
package dev.ledgerline.core.upkeep.fill;
