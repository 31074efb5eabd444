/** The contract of the shared {@link dev.ledgerline.core.store.Store}, which is the only truth. */
package dev.ledgerline.core.store;
