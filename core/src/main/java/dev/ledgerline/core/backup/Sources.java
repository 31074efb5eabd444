package dev.ledgerline.core.backup;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.Catalog;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.FolderLogs;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds what the user means by a table's name and a place to recover it from. Writes nothing. */
record Sources(Copier copier, @Nullable Long version) {
    private static final Pattern LOG_FOLDER = Pattern.compile("(.+)/" + Placement.METADATA + "(?:/([0-9a-f]{16}))?");

    private record LogIn(Store folder, String incarnation) {}

    /** @param from a store of backups or of tables, one table's folder in either, or one log's folder */
    Source find(Store from, String name) {
        Matcher log = LOG_FOLDER.matcher(from.location());
        if (log.matches()) {
            return open(new LogIn(copier.open(log.group(1)), Objects.requireNonNullElse(log.group(2), "")));
        }
        for (Store folder : List.of(from.under(name), from)) {
            BackupFolder backups = new BackupFolder(folder, copier.resources());
            if (backups.backups().findAny().isPresent()) {
                return BackupSource.of(backups, version);
            }
        }
        List<LogIn> logs = logsOfName(from, name);
        logs = logs.isEmpty() ? logsIn(from) : logs;
        if (logs.size() > 1) {
            throw LedgerlineException.badRequest("There are several logs that " + name
                    + " could be recovered from. Give one of them to --from: "
                    + logs.stream()
                            .map(one -> StoredLog.logFolder(one.folder(), one.incarnation())
                                    .location())
                            .collect(Collectors.joining(", "))
                    + ".");
        } else if (logs.isEmpty()) {
            throw LedgerlineException.notFound(from.location() + " holds no finished backup and no table named " + name
                    + ". To recover one of another name, give its own folder to --from.");
        }
        return open(logs.get(0));
    }

    /** The log that the store's catalog names, or else those of a dropped table and of the folder of that name. */
    private List<LogIn> logsOfName(Store store, String name) {
        Catalog catalog = new Catalog(store, copier.resources());
        CatalogRecord record = catalog.newest(name);
        boolean isDropped = record != null && record.placement() == null && record.number() > 0;
        if (record != null && isDropped) {
            record = catalog.read(name, record.number() - 1);
        }
        Placement named = record == null ? null : record.placement();
        if (named == null || !new FolderLogs(named.folder(store)).logs().contains(named.incarnation())) {
            return logsIn(store.under(name));
        }
        List<LogIn> logs = new ArrayList<>(List.of(new LogIn(named.folder(store), named.incarnation())));
        if (isDropped && !named.location().equals(name)) {
            logs.addAll(logsIn(store.under(name)));
        }
        return logs;
    }

    private static List<LogIn> logsIn(Store folder) {
        return new FolderLogs(folder)
                .logs().stream()
                        .map(incarnation -> new LogIn(folder, incarnation))
                        .toList();
    }

    private Source open(LogIn log) {
        return FolderSource.of(log.folder(), log.incarnation(), version, copier);
    }
}
