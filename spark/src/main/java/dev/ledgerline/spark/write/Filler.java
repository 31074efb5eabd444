package dev.ledgerline.spark.write;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.spark.TableRef;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows other statements that one is filling a new table, so that they leave it the table if they fail.
 *
 * <p>The sign is a note for vacuum, which also clears away that of a killed driver. It lists the table's id as a path,
 * where no file will be. It is only a hint, so a store that refuses it stops nothing.
 */
public record Filler(TableRef table, List<String> notes) {
    private static final Logger LOG = LoggerFactory.getLogger(Filler.class);

    public static Filler join(TableRef table) {
        try {
            return new Filler(table, new TableStore(table).note(List.of(table.id())));
        } catch (LedgerlineException e) {
            LOG.warn("Could not note that {} is being filled: {}", table.name(), e.detail());
            return new Filler(table, List.of());
        }
    }

    void leave() {
        if (!notes.isEmpty()) {
            new TableStore(table).withdraw(notes);
        }
    }

    /** Whether a statement that failed may be about to drop the table, without having seen this one. */
    public boolean cameTooLate() {
        try {
            return new TableStore(table).isNoted(signOfDrop());
        } catch (LedgerlineException e) {
            LOG.warn("Could not tell whether another statement is dropping {}: {}", table.name(), e.detail());
            return false;
        }
    }

    private String signOfDrop() {
        return table.id() + "-dropping";
    }

    /**
     * Looks only once it has left, so that of two which fail at once, one finds nobody. It looks again once it has announced
     * the drop, so that it and a newcomer cannot both miss each other.
     */
    public boolean leaveAsLast() {
        leave();
        try {
            TableStore store = new TableStore(table);
            if (store.isNoted(table.id())) {
                return false;
            }
            List<String> announcement = store.note(List.of(signOfDrop()));
            boolean isLast = !store.isNoted(table.id());
            if (!isLast) {
                store.withdraw(announcement);
            }
            return isLast;
        } catch (LedgerlineException e) {
            LOG.warn("Could not tell whether another statement is filling {}: {}", table.name(), e.detail());
            return true;
        }
    }
}
