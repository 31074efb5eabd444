package dev.ledgerline.core.upkeep.erasure;

import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.sequence.TableLog;
import java.util.ArrayList;
import java.util.List;

/** Names the places outside a table that may hold its rows. */
final class OutOfReach {
    private OutOfReach() {}

    /** @param silent the coordinators that did not answer */
    static List<String> of(TableLog table, List<String> silent) {
        List<String> places = new ArrayList<>();
        places.add(
                "Backups, exports and copies of the store. `ledgerline backup %s --to STORE --drop-earlier` replaces the earlier backups."
                        .formatted(table.name()));
        String root = table.current().definition().root();
        if (root != null) {
            places.add("The import's source, " + root + ", which Ledgerline never changes.");
        }
        CatalogRecord record = table.binding().record();
        if (record != null) {
            record.formerLocations().stream()
                    .filter(folder -> !folder.equals(table.binding().placement().location()))
                    .forEach(folder -> places.add(
                            "The store's folder " + folder + ", in which an earlier table of this name lay."));
        }
        if (table.dataFiles().keepsVersions()) {
            places.add(
                    "The bucket's old versions of objects that other programs have deleted or overwritten, and its replicas.");
        }
        silent.forEach(
                address -> places.add(
                        "The local directory of the coordinator at " + address
                                + ", which did not answer. It clears that when it next opens the table. If it is gone for good, empty the directory."));
        return places;
    }
}
