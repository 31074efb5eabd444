package dev.ledgerline.core.log.state;

import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.envelope.Tag;
import org.jspecify.annotations.Nullable;

/**
 * What a log says of its renames.
 *
 * @param departure the record that freed its last name, and tells the only one that may serve it now
 * @param cancelledSlot attempts that saw only earlier slots are void
 */
public record Naming(
        @Tag("d") @Nullable CatalogRecord departure,
        @Tag("c") long cancelledSlot) {
    static final Naming NONE = new Naming(null, 0);
}
