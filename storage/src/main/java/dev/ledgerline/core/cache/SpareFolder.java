package dev.ledgerline.core.cache;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.ListedDates;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A table's {@link SpareRoot}. Thread-safe.
 *
 * @param table the table's folder
 * @param root the table's read-only root, which {@linkplain SpareRoot#isLocation is a location}
 */
public record SpareFolder(Store table, String root) {
    /** Earlier releases left this empty object, and nothing in the log, if they took the spares for complete. */
    private static final String EARLIER_MARK = "_ledgerline/imports-linked";

    /** Under this they noted the paths that commits had added without a spare since. */
    private static final String EARLIER_EXCEPTIONS = "_ledgerline/imports-lack";

    /**
     * The folder for one who reads a planned file piece by piece. That is its spare's if it has one, since Delta may
     * delete the original at any moment.
     *
     * @param root as the plan gave it
     * @param location the table's folder
     */
    public static String toRead(
            @Nullable String root, String location, String path, long size, Function<String, Store> stores) {
        if (root == null) {
            return location;
        }
        String spares = SpareRoot.of(root, location);
        try {
            return spares.equals(root) || stores.apply(spares).size(path) == size ? spares : root;
        } catch (LedgerlineException outOfReach) {
            return root;
        }
    }

    public Store store() {
        return table.under(SpareRoot.folderFor(root));
    }

    /** Those of these files that have no spare, in their order. */
    public List<String> lackingAmong(List<String> paths, Cores cores) {
        Store spares = store();
        Set<String> found = ConcurrentHashMap.newKeySet();
        if (spares.isRemote()) {
            ListedDates.findAll(paths, spares, cores).forEach(spare -> found.add(spare.name()));
        } else {
            FolderLook look = FolderLook.at(spares);
            paths.stream()
                    .filter(path -> look.of(path) == FolderLook.Presence.THERE)
                    .forEach(found::add);
        }
        return paths.stream().filter(path -> !found.contains(path)).toList();
    }

    /** Whether an earlier release's import has made the spares. It also marked a table that has no data files. */
    public boolean wasFilledEarlier() {
        return table.size(EARLIER_MARK) >= 0 && FolderLook.at(store()) != FolderLook.EMPTY;
    }

    /** The files that lack a spare although it {@linkplain #wasFilledEarlier was filled}. */
    FolderLook earlierExceptions() {
        return FolderLook.at(table.under(EARLIER_EXCEPTIONS));
    }
}
