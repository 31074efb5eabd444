/** Writes a plan's files as JSON Lines or Arrow. */
package dev.ledgerline.core.plan.encode;
