/** Counts a table's small data files, and has workers pack them. */
package dev.ledgerline.core.upkeep.pack;
