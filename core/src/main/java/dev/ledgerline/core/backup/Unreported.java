package dev.ledgerline.core.backup;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lies in a recovery's folder until its caller has heard the outcome. While it does, the next recovery may be a repeat,
 * even if it finds a newer backup.
 */
record Unreported(Store logFolder) {
    private static final Logger LOG = LoggerFactory.getLogger(Unreported.class);
    private static final String NAME = "unreported";

    boolean exists() {
        return logFolder.read(NAME) != null;
    }

    void leave() {
        Envelope.WITNESS.create(logFolder, NAME, "");
    }

    /** The recovery has succeeded, whatever becomes of this. */
    void withdraw() {
        try {
            logFolder.delete(List.of(NAME));
        } catch (StoreException e) {
            LOG.warn("The next recovery of this table will ask for --discard: {}", e.detail());
        }
    }
}
