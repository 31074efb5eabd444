package dev.ledgerline.core.backup;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.catalog.CatalogRecord;
import dev.ledgerline.core.catalog.Rename;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table's own folder: in a snapshot, in a copy that was made by hand, or in the store that is being served. */
record FolderSource(String location, StoredLog log, TableImage image, DataFolders data) implements RecoverySource {
    /** The log's newest version, if the log is whole, or else {@code version}. */
    static FolderSource of(Sources.LogIn place, @Nullable Long version, Copier copier) {
        Store folder = place.folder();
        StoredLog log = new StoredLog(place, copier.resources());
        try {
            if (!log.isThere()) {
                throw LedgerlineException.notFound("The table's log is not in " + place.address()
                        + ". Nothing was recovered. Finish the copy, or recover from a backup.");
            } else if (place.name() != null) {
                requireLastOfName(log.beforeDamage(), place.name(), folder);
            }
            TableImage image = version == null ? newest(log, folder) : log.imageAt(version);
            return new FolderSource(folder.location(), log, image, new DataFolders(folder, image.definition(), copier));
        } catch (RuntimeException e) {
            log.close();
            throw e;
        }
    }

    /** How a log has lost the name, unless it still has it or was dropped. */
    static @Nullable String fateOf(TableState end, String name) {
        CatalogRecord departure = end.naming().departure();
        Rename rename = departure == null ? null : departure.rename();
        CatalogRecord successor = end.successor();
        return rename != null && !rename.to().equals(name)
                ? "renamed to " + rename.to()
                : successor != null && successor.placement() != null
                        ? "replaced by the one in " + successor.placement().location()
                        : null;
    }

    /** A copy's catalog may be older than its logs, or absent. */
    private static void requireLastOfName(TableState end, String name, Store folder) {
        String fate = fateOf(end, name);
        if (fate != null) {
            throw LedgerlineException.notFound(
                    "The table in " + folder.location() + " is no longer " + name + ": it was " + fate
                            + ". Nothing was recovered. If you mean it all the same, give that folder to --from.");
        }
    }

    private static TableImage newest(StoredLog log, Store folder) {
        TableState state;
        try {
            state = log.whole();
        } catch (CorruptException damage) {
            TableState before = log.beforeDamage();
            throw new LedgerlineException(
                    ErrorCode.CORRUPT,
                    "The log in " + folder.location() + " is not whole: " + damage.objectName()
                            + " is missing or damaged. Nothing was recovered. Finish the copy"
                            + (before.identity() == null
                                    ? "."
                                    : ", or give up all later commits with --version " + before.version() + "."),
                    damage);
        }
        return log.imageAt(state, state.version());
    }

    @Override
    public long highestVersion() {
        return log.highestVersion();
    }

    @Override
    public Storage storage() {
        return log.storage();
    }

    @Override
    public List<RunRef> index() {
        return List.of();
    }

    /** A log without any data file may be a copy that is half done. */
    @Override
    public Snapshot filesToCopy(boolean allowsMissing) {
        return allowsMissing ? data.narrow(image.files(), List.of(), storage()) : image.files();
    }

    @Override
    public Original originalOf(FileWalk.File file) {
        return new Original(data.lastingFileOf(file), null, List::of);
    }

    @Override
    public void close() {
        log.close();
    }
}
