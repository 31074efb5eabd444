/** Decides when each call to a distant store is sent, and whether it is sent twice. */
package dev.ledgerline.core.io;
