package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.replay.Listing;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Objects that ask whoever schedules a table's upkeep to look at it again. A lost one only delays that. Thread-safe. */
record ChangeNotes(Store root) {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeNotes.class);
    private static final String FOLDER = Catalog.FOLDER + "_changed/";
    private static final int AT_ONCE = 1000;

    void leave(String table) {
        try {
            Envelope.WITNESS.create(root, FOLDER + table, "");
        } catch (LedgerlineException e) {
            LOG.debug("No note was left for the upkeep of {}: {}", table, e.detail());
        }
    }

    /** Deletes the notes of the wanted tables, and returns those. The caller looks at them afterwards, so it misses no change. */
    List<String> take(Predicate<String> wanted) {
        List<String> tables = Listing.of(root, FOLDER)
                .map(note -> note.substring(FOLDER.length()))
                .filter(name -> Catalog.isName(name) && wanted.test(name))
                .limit(AT_ONCE)
                .toList();
        if (!tables.isEmpty()) {
            root.delete(tables.stream().map(name -> FOLDER + name).toList());
        }
        return tables;
    }
}
