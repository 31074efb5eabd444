/** Finds the data files that no retained version lists, and claims their paths before the files are deleted. */
package dev.ledgerline.core.upkeep.vacuum;
