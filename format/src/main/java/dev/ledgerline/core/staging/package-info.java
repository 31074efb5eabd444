/** What a writer stores before its data files, so that vacuum can find those that were never committed. */
package dev.ledgerline.core.staging;
