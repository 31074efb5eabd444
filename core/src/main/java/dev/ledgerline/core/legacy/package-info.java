/**
 * Reads formats 1 and 2. {@link dev.ledgerline.core.legacy.Stored} is frozen, and only the translation follows today's
 * records. Nothing refers to this package.
 */
package dev.ledgerline.core.legacy;
