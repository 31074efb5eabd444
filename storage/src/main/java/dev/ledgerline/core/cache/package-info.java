/** The block cache in front of a remote store, and the opening of a store with its layers. */
package dev.ledgerline.core.cache;
