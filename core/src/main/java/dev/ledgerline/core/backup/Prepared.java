package dev.ledgerline.core.backup;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * A recovery's last write to its folder, which says that all is there.
 *
 * @param image whose runs lie beside this, have no dead rows, and name no imported root
 * @param highestVersion of those that the source tells of
 * @param ofServedTable whether it is to stand for the newest version of the table that it replaces. Null in
 *     format 3
 */
record Prepared(
        @Tag("i") TableImage image,
        @Tag("h") long highestVersion,
        @Tag("s") @Nullable Boolean ofServedTable) {
    static final String NAME = "prepared";

    static @Nullable Prepared in(Store logFolder) {
        return Envelope.PREPARED.read(logFolder, NAME, Prepared.class);
    }

    void writeTo(Store logFolder) {
        Envelope.PREPARED.create(logFolder, NAME, this);
    }
}
