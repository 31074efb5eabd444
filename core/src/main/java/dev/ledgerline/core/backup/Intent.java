package dev.ledgerline.core.backup;

import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.envelope.Tag;
import dev.ledgerline.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's first write to a recovery's folder.
 *
 * @param follows the catalog record that was in force, and must still be when the table gets the name. Null if the name
 *     had never been used
 * @param source the hash of what is copied
 * @param tableId a new one, so that no request which was meant for the original reaches the copy
 * @param lastOldVersion if given, the table that has the name is replaced only if it has not passed this
 */
record Intent(
        @Tag("f") @Nullable CatalogRecord follows,
        @Tag("s") String source,
        @Tag("i") String tableId,
        @Tag("v") @Nullable Long lastOldVersion) {
    static final String NAME = "intent";

    /** Ends the identity of a log's version that was asked for by number. */
    static final String BY_NUMBER = " by number";

    /** Beside it, says that no later attempt may go on in this folder. */
    static final String GIVEN_UP = "given-up";

    static @Nullable Intent in(Store logFolder) {
        return Envelope.INTENT.read(logFolder, NAME, Intent.class);
    }

    void writeTo(Store logFolder) {
        Envelope.INTENT.create(logFolder, NAME, this);
    }
}
