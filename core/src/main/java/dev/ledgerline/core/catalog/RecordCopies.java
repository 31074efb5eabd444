package dev.ledgerline.core.catalog;

import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one catalog record. There are two, since its loss would give the name back to the table before, and one
 * more for each that is damaged. None is ever deleted: a delete that lands late would take its replacement.
 */
record RecordCopies(Store root, String name, long number) {
    private static final int WANTED = 2;

    String objectName(int copy) {
        return Catalog.nameOf(name, number) + (copy == 0 ? "" : copy == 1 ? "-copy" : "-copy" + copy);
    }

    /** Null if there is no such record. Throws if all that is left of it is damaged. */
    @Nullable
    CatalogRecord fetch(boolean durably) {
        CorruptException damage = null;
        for (int copy = 0; ; copy++) {
            try {
                CatalogRecord record = read(copy);
                if (record != null) {
                    if (durably) {
                        root.makeDurable(objectName(copy));
                    }
                    return record;
                } else if (copy >= WANTED - 1) {
                    break;
                }
            } catch (CorruptException e) {
                damage = e;
            }
        }
        if (damage != null) {
            throw damage;
        }
        return null;
    }

    /** The damaged copies, unless they have been made up for. */
    List<CorruptException> damage() {
        List<CorruptException> found = new ArrayList<>();
        for (int copy = 0, sound = 0; sound < WANTED; copy++) {
            try {
                if (read(copy) != null) {
                    sound++;
                } else if (copy >= WANTED - 1) {
                    return found;
                }
            } catch (CorruptException e) {
                found.add(e);
            }
        }
        return List.of();
    }

    /** Stores copies until two are sound: of {@code record}, or of what a sound one holds already. */
    void complete(CatalogRecord record) {
        CatalogRecord kept = record;
        for (int copy = 0, sound = 0; sound < WANTED; ) {
            try {
                CatalogRecord found = read(copy);
                if (found != null || Envelope.CATALOG.create(root, objectName(copy), kept)) {
                    kept = found == null ? kept : found;
                    sound++;
                    copy++;
                } else if (read(copy) == null) {
                    return;
                }
            } catch (CorruptException e) {
                copy++;
            }
        }
    }

    private @Nullable CatalogRecord read(int copy) {
        CatalogRecord record = Envelope.CATALOG.read(root, objectName(copy), CatalogRecord.class);
        if (record != null && (record.number() != number || !record.name().equals(name))) {
            throw new CorruptException(objectName(copy), "it is record " + record.number() + " of " + record.name());
        }
        return record;
    }
}
