package dev.ledgerline.core.backup;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.Store;

/**
 * Gives all copies of a recovery's last request one highest version of a damaged table. A coordinator may remember more than
 * the store shows, and no seal would keep it from skipping further in a log that another has just published.
 */
record AgreedVersion(Store logFolder) {
    /** @param stored the highest that the store shows. It rises only if the table was mended and went on */
    long settle(long stored, long remembered) {
        String name = "highest-after-" + stored;
        Envelope.WITNESS.create(logFolder, name, Long.toString(remembered));
        String first = Envelope.WITNESS.read(logFolder, name, String.class);
        return first == null ? remembered : Long.parseLong(first);
    }
}
