package dev.ledgerline.core.catalog;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.Ordinals;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import org.slf4j.LoggerFactory;

/**
 * The start of the name of an object beside a stored record, by which a listing of a remote store tells what the record says. Records
 * never change, so a label stays true whoever writes the next. A record without one is read.
 */
public enum RecordLabel {
    TABLE("is-table-"),
    FREE("is-free-");

    final String start;

    RecordLabel(String start) {
        this.start = start;
    }

    /** Whether the record alone decides. For a reserved name another record does, and for a table of format 1 or 2 its log. */
    public static boolean suits(CatalogRecord record) {
        return record.reservation() == null && !record.isInPlace();
    }

    /** Labels a durable record, if it needs that. Returns false if the store has failed. */
    public static boolean leave(Store root, CatalogRecord record) {
        try {
            if (root.isRemote() && suits(record)) {
                RecordLabel label = record.placement() == null ? FREE : TABLE;
                Envelope.WITNESS.create(
                        root,
                        Catalog.FOLDER + record.name() + "/" + label.start + Ordinals.descending(record.number()),
                        "");
            }
            return true;
        } catch (StoreException e) {
            LoggerFactory.getLogger(RecordLabel.class)
                    .debug("Listings will read the record of {}: {}", record.name(), e.detail());
            return false;
        }
    }
}
