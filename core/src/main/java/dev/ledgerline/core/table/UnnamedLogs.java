package dev.ledgerline.core.table;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Binding;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.FolderLogs;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.store.Store;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds logs that somebody has copied into the store, which are not served, and names the remedy. Writes nothing. */
record UnnamedLogs(Store root, Resources resources) {
    /** For a name without a record: the folder of that name or, failing that, one of a later table of that name. */
    Optional<String> findFolder(String name) {
        return Optional.of(name)
                .filter(this::hasLogs)
                .or(() -> root.list(Placement.prefixOfLaterFolders(name), "", 1).stream()
                        .map(object -> object.split("/", 2)[0])
                        .filter(this::hasLogs)
                        .findFirst());
    }

    String remedy(String name, String location) {
        String folder = root.under(location).location();
        return ("The folder %s holds a log that the store's catalog does not name. If it is a whole copy of a table,"
                        + " make it one with `ledgerline recover %s --from %s`. Otherwise move it out of the store.")
                .formatted(folder, name, folder);
    }

    /** False for what a create leaves that died or is under way, and for a late write into a folder that was removed. */
    boolean hasCommits(String name, Placement placement) {
        TableLog found = open(name, placement);
        TableState state = endOf(found).orElse(null);
        return state == null ? found.log().isStored(0) : state.exists() && state.version() > 0;
    }

    /**
     * A problem for each folder of an earlier table of this name that has been put back from a backup. Such a log lacks
     * its seal. So does one that a recovery has read or replaced, but its versions lie below those of the table.
     */
    List<String> putBack(TableLog served) {
        CatalogRecord record = served.binding().record();
        // A create that was killed leaves a log at version 0.
        long oldestVersion = Math.max(1, served.head().peek().oldestVersion());
        return (record == null ? List.<String>of() : record.formerLocations())
                .stream()
                        .filter(location -> new FolderLogs(root.under(location))
                                .logs().stream()
                                        .anyMatch(incarnation -> goesOnTo(
                                                open(served.name(), new Placement(location, incarnation)),
                                                oldestVersion)))
                        .map(location -> root.under(location).location())
                        .map(folder ->
                                ("The folder %s holds an earlier table of this name that has been put back, and is"
                                                + " not served. Serve it with `ledgerline recover %s --from %s --replace`, or"
                                                + " move it out of the store.")
                                        .formatted(folder, served.name(), folder))
                        .toList();
    }

    /** A log that was stopped for a lost slot could not be sealed. One that was renamed rightly goes on. */
    private static boolean goesOnTo(TableLog log, long version) {
        return endOf(log)
                        .filter(state ->
                                state.exists() && state.naming().departure() == null && state.version() >= version)
                        .isPresent()
                && log.log().notices().list().isEmpty();
    }

    /** Empty if the log is damaged. */
    Optional<TableState> endOf(String name, Placement placement) {
        return endOf(open(name, placement));
    }

    private static Optional<TableState> endOf(TableLog log) {
        try {
            return Optional.of(log.history().newest(List.of(), Set.of()));
        } catch (LedgerlineException e) {
            if (e.code() != ErrorCode.CORRUPT) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private boolean hasLogs(String location) {
        return !new FolderLogs(root.under(location)).logs().isEmpty();
    }

    TableLog open(String name, Placement placement) {
        return TableLog.open(root, Binding.unpublished(name, placement), resources);
    }
}
