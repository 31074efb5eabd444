package dev.ledgerline.core.log;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Format 2 used a log's folder again after it had been removed, so such a log can hold slots, roots and floors that the
 * one before it wrote late. Each names its origin, the term of its own log's slot 0. Thread-safe.
 */
public final class Strays {
    private final Store store;
    private volatile @Nullable Long origin;

    Strays(Store store) {
        this.store = store;
    }

    /** Whether an object that has been opened belongs to an earlier log. None does if slot 0 is lost. */
    public boolean include(byte[] sealed) {
        Long named = Envelope.originIn(sealed);
        if (named != null && origin == null) {
            origin = readOrigin();
        }
        Long own = origin;
        return named != null && own != null && !own.equals(named);
    }

    private @Nullable Long readOrigin() {
        try {
            Slot first = Envelope.SLOT.read(store, SlotName.ofFence(0).objectName(), Slot.class);
            return first == null ? null : first.term();
        } catch (CorruptException e) {
            return null;
        }
    }
}
