package dev.ledgerline.core.upkeep.erasure;

import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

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
        otherFolders(root, table)
                .forEach(folder ->
                        places.add("The folder %s/%s, of an earlier table of this name or of an unfinished recovery."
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

    /** A table that was replaced may have had other names before, and may have replaced another itself. */
    private static Stream<String> otherFolders(Store root, TableLog table) {
        Placement own = table.binding().placement();
        Catalog catalog = new Catalog(root, table.storage().resources());
        Set<String> names = new HashSet<>();
        Set<String> former = new HashSet<>();
        Deque<String> left = new ArrayDeque<>(List.of(table.name(), own.firstName()));
        while (!left.isEmpty()) {
            String name = left.pop();
            CatalogRecord record = names.add(name) ? catalog.peek(name) : null;
            for (String folder : record == null ? List.<String>of() : record.formerLocations()) {
                former.add(folder);
                left.add(firstNameOf(folder));
            }
        }
        return root.folders("").stream()
                .filter(folder -> !folder.equals(own.location()))
                .filter(folder -> former.contains(folder)
                        || List.of(table.name(), own.firstName()).contains(firstNameOf(folder)));
    }

    private static String firstNameOf(String folder) {
        return new Placement(folder, "").firstName();
    }
}
