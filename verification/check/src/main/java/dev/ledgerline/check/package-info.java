/** An outside check of the promises, written from the manual alone: commands that record a history and judge it. */
package dev.ledgerline.check;
