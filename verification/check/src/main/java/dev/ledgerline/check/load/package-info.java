/** Clients that work a table through HTTP and record every exchange. They judge nothing but the form of a reply. */
package dev.ledgerline.check.load;
