package dev.ledgerline.core.upkeep.erasure;

import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.List;

/** Names the places outside a table that may hold its rows. */
final class OutOfReach {
    private OutOfReach() {}

    /** @param silent the coordinators that did not answer */
    static List<String> of(Store root, TableLog table, List<String> silent) {
        List<String> places = new ArrayList<>();
        places.add(
                "Backups, exports and copies of the store. `ledgerline backup %s --to STORE --drop-earlier` replaces the earlier backups."
                        .formatted(table.name()));
        String source = table.current().definition().root();
        if (source != null) {
            places.add("The import's source, " + source + ", which Ledgerline never changes.");
        }
        new EarlierTables(root, table)
                .folders()
                .forEach(folder -> places.add(
                        "The folder %s/%s, of an earlier table of this name or of an unfinished recovery. Once it is deleted, erase again, which clears its last commits from the catalog."
                                .formatted(root.location(), folder)));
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
