package dev.ledgerline.core.upkeep.erasure;

import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.log.SlotName;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The tables that had this one's name. One that was replaced may have had other names before, and may have replaced another itself. */
final class EarlierTables {
    private final Store root;
    private final Catalog catalog;
    private final Placement own;
    private final List<String> ownNames;
    private final Set<String> names = new HashSet<>();
    private final Set<String> locations = new HashSet<>();

    EarlierTables(Store root, TableLog table) {
        this.root = root;
        catalog = new Catalog(root, table.storage().resources());
        own = table.binding().placement();
        ownNames = List.of(table.name(), own.firstName());
        Deque<String> left = new ArrayDeque<>(ownNames);
        while (!left.isEmpty()) {
            String name = left.pop();
            CatalogRecord record = names.add(name) ? catalog.peek(name) : null;
            for (String folder : record == null ? List.<String>of() : record.formerLocations()) {
                locations.add(folder);
                left.add(firstNameOf(folder));
            }
        }
    }

    /** Those that are still there, with the folders of unfinished recoveries. */
    Stream<String> folders() {
        return root.folders("").stream()
                .filter(folder -> !folder.equals(own.location()))
                .filter(folder -> locations.contains(folder) || ownNames.contains(firstNameOf(folder)));
    }

    /** The catalog's folders for those that have ended, and whose logs are gone. Any other may yet need its slots' copies. */
    List<Store> milestonesOfLostLogs() {
        return names.stream()
                .flatMap(name -> endedUnder(name).stream())
                .filter(log -> !log.equals(own))
                .filter(log -> log.logFolder(root).list(SlotName.FOLDER, "", 1).isEmpty())
                .map(log -> Catalog.milestoneFolder(root, log.firstName(), log))
                .toList();
    }

    /** A table that was renamed lives on. */
    private List<Placement> endedUnder(String name) {
        List<CatalogRecord> records = catalog.soundRecords(name);
        List<Placement> ended = new ArrayList<>();
        for (int i = 1; i < records.size(); i++) {
            Placement log = records.get(i - 1).placement();
            CatalogRecord next = records.get(i);
            if (log != null
                    && next.follows(records.get(i - 1))
                    && next.departure() == null
                    && !log.equals(next.placement())) {
                ended.add(log);
            }
        }
        return ended;
    }

    private static String firstNameOf(String folder) {
        return new Placement(folder, "").firstName();
    }
}
