/** Sets of a column's values of any size, which are stored beside a table's runs and joined with them. */
package dev.ledgerline.core.keyset;
