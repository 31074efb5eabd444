/** A table that is planned by key while its columns and its name change. */
package dev.ledgerline.check.keyed;
