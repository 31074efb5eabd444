/** Works a table with real data files while it is backed up, dropped, removed by hand and recovered. */
package dev.ledgerline.check.recovery;
