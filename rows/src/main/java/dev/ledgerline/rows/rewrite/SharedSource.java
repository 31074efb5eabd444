package dev.ledgerline.rows.rewrite;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.Store;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt's copy of a source in the table's folder, if workers need one. They do from the moment that the merge opens,
 * which is before it has a folder to list the copy in. Until then a writer's note does, for vacuum. Not thread-safe.
 */
final class SharedSource {
    private static final Logger LOG = LoggerFactory.getLogger(SharedSource.class);

    private final String name = MergeNotes.newSourceName();
    private final Store store;
    private final String tableId;
    private final Path rows;
    private final WriteNotes notes;
    private @Nullable List<String> noteNames;

    SharedSource(Store store, String tableId, Path rows) {
        this.store = store;
        this.tableId = tableId;
        this.rows = rows;
        notes = new WriteNotes(store, Platform.system());
    }

    String name() {
        return name;
    }

    /** Makes the copy, once. */
    void store() {
        if (noteNames == null) {
            noteNames = notes.write(tableId, List.of(name));
            store.putFile(name, rows);
        }
    }

    /** From now on, it goes with that merge. */
    void handTo(MergeNotes merge, long readVersion) {
        if (noteNames != null) {
            merge.announce(tableId, readVersion, List.of(name));
            notes.withdraw(noteNames);
        }
    }

    /** A merge that has opened unseen has no use for it either, since nobody will commit that. */
    void discard() {
        try {
            if (noteNames != null) {
                store.delete(List.of(name));
                notes.withdraw(noteNames);
            }
        } catch (LedgerlineException e) {
            LOG.warn("The merge's source is left for vacuum to delete: {}", e.detail());
        }
    }
}
