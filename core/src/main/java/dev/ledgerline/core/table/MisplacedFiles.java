package dev.ledgerline.core.table;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.sort.Change;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Refuses the commit of a writer that still stores its files where an earlier table of the name lay. The table would
 * list files that it does not have.
 */
record MisplacedFiles(Store root, TableLog table) {
    private static final int MOST_LOOKED_FOR = 1000;

    /** @param namesTable whether the request gave the table's id. Its writer may have asked for that alone */
    void requireNone(Change change, boolean namesTable) {
        CatalogRecord record = table.binding().record();
        if (record == null) {
            return;
        }
        List<Store> former = Stream.concat(record.formerLocations().stream(), Stream.of(record.name()))
                .distinct()
                .filter(location -> !location.equals(table.binding().placement().location()))
                .map(root::under)
                .toList();
        if (former.isEmpty()) {
            return;
        }
        List<String> paths = sample(change, namesTable ? 1 : MOST_LOOKED_FOR);
        table.storage().fetchSideBySide(paths.size(), i -> requirePlaced(paths.get(i), former));
    }

    private void requirePlaced(String path, List<Store> former) {
        if (table.dataFiles().size(path) >= 0) {
            return;
        }
        for (Store folder : former) {
            if (folder.size(path) >= 0) {
                throw LedgerlineException.badRequest(("The file %s lies in %s, the folder of an earlier table named %s."
                                + " Nothing was written. Store it under the table's location, which is now %s.")
                        .formatted(
                                path,
                                folder.location(),
                                table.name(),
                                table.dataFiles().location()));
            }
        }
    }

    /** About {@code count} of the added paths, evenly spread. */
    private List<String> sample(Change change, int count) {
        long step = Math.max(1, (change.addCount() + count - 1) / count);
        List<String> paths = new ArrayList<>();
        long row = 0;
        for (RunRef run : change.adds()) {
            for (; row < run.rows(); row += step) {
                EntryCursor entry = table.storage().runs().open(run).entries();
                entry.seek((int) row);
                if ((entry.flags() & RowBatch.EXTERNAL) == 0) {
                    paths.add(entry.path());
                }
            }
            row -= run.rows();
        }
        return paths;
    }
}
