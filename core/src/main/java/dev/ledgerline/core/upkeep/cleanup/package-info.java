/** Deletes the metadata that no retained version needs. */
package dev.ledgerline.core.upkeep.cleanup;
