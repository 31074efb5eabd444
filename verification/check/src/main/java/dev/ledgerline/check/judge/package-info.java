/** Holds a history against each promise, with a naive model of the table. */
package dev.ledgerline.check.judge;
