/** Background work on a table. None of it takes a version, except for packing. */
package dev.ledgerline.core.upkeep;
