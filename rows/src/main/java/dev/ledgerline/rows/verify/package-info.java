/** Compares data files with what their table's log says of them. */
package dev.ledgerline.rows.verify;
