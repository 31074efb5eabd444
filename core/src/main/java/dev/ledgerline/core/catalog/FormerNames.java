package dev.ledgerline.core.catalog;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Follows a table through its renames. */
public final class FormerNames {
    private FormerNames() {}

    /** A table under the name that it has now, by the name's record with this number. */
    public record Found(String name, long number, @Nullable String tableId) {}

    /** The table that has this name, or else the one that a rename has taken from it, unless that has ended since. */
    public static Optional<Found> follow(Catalog catalog, String name) {
        CatalogRecord record = catalog.newest(name);
        while (record != null && record.reservation() != null && record.number() > 0) {
            record = catalog.read(name, record.number() - 1);
        }
        if (record == null) {
            return Optional.empty();
        }
        if (record.placement() != null) {
            return Optional.of(new Found(name, record.number(), record.tableId()));
        }
        for (Rename rename = record.departure(); rename != null; ) {
            CatalogRecord next = catalog.read(rename.to(), rename.toNumber() + 1);
            if (next == null) {
                return Optional.of(new Found(rename.to(), rename.toNumber(), record.tableId()));
            }
            rename = next.departure();
        }
        return Optional.empty();
    }
}
