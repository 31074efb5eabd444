package dev.ledgerline.core.catalog;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.Store;

/**
 * The object that lets a store's tables go on in format 5, each from its next term. A log's own fences say how it is written,
 * so no promise rests on this: it may be lost or come late, and tables of both formats may share a store.
 */
public record FormatMark(Store root) {
    private static final String NAME = Catalog.FOLDER + "_format-5";

    public boolean exists() {
        return root.read(NAME) != null;
    }

    public void create() {
        Envelope.WITNESS.create(root, NAME, "");
    }
}
