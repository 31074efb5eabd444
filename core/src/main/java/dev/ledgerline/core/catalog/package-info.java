/** The catalog: which log each name stands for. A log is served only while the catalog names it. */
package dev.ledgerline.core.catalog;
