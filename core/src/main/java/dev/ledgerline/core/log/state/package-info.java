/** What a table is after some slot of its log, and how each entry changes that. */
package dev.ledgerline.core.log.state;
