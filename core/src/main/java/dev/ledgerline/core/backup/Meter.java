package dev.ledgerline.core.backup;

import java.util.function.LongConsumer;

/** Hears how far a backup or a recovery has come. Thread-safe. */
public interface Meter {
    Meter NONE = (work, total, unit) -> count -> {};

    /** Ends the stage before, and returns what counts the new one's units. */
    LongConsumer begin(String work, long total, String unit);
}
