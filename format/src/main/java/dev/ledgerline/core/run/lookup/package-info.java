/** What a run keeps in order to find a path without reading its entries: filters, zones and first keys. */
package dev.ledgerline.core.run.lookup;
