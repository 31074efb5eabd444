/** When a coordinator wants traffic, and what it does to get ready for it. */
package dev.ledgerline.server.readiness;
