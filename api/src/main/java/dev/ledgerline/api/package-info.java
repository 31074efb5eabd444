/** The requests, replies and errors that coordinators and clients share, as immutable records. */
package dev.ledgerline.api;
