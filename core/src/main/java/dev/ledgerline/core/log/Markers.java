package dev.ledgerline.core.log;

import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.runtime.IoClass;
import dev.ledgerline.core.store.Store;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;

/** The objects that show which terms nobody has set out to end. Thread-safe. */
public final class Markers {
    private static final String FOLDER = Placement.MARKERS;
    private static final int LISTED = 1000;

    private final Store store;
    private final Silence silence;

    Markers(Store store, Silence silence) {
        this.store = store;
        this.silence = silence;
    }

    /**
     * Creates the marker of a term.
     *
     * @throws StoreException if it may yet be created later, even after its deletion, so that the term is of no use
     */
    public void create(long term) {
        IoClass.LOG.run(() -> store.createOnce(nameOf(term), ByteBuffer.wrap(Envelope.MARKER.seal(term))));
    }

    public boolean exists(long term) {
        return silence.watch(() -> IoClass.LOG.call(() -> store.read(nameOf(term)) != null));
    }

    public void delete(long term) {
        IoClass.LOG.run(() -> store.delete(List.of(nameOf(term))));
    }

    /** Deletes what crashed takeovers have left. A marker that is deleted too soon costs only a new term. */
    public void deleteAllBut(long term) {
        deleteIf(name -> !name.equals(nameOf(term)));
    }

    public void deleteAll() {
        deleteIf(name -> true);
    }

    private void deleteIf(Predicate<String> isDoomed) {
        List<String> others =
                store.list(FOLDER, "", LISTED).stream().filter(isDoomed).toList();
        if (!others.isEmpty()) {
            store.delete(others);
        }
    }

    private static String nameOf(long term) {
        return FOLDER + HexFormat.of().toHexDigits(term);
    }
}
