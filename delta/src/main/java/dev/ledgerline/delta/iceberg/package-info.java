/** An Iceberg table's current snapshot, as the source of an import. */
package dev.ledgerline.delta.iceberg;
