/** The external sort that turns actions, in any order and any number, into the sorted runs of a change. */
package dev.ledgerline.core.sort;
