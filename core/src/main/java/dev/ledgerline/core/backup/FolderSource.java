package dev.ledgerline.core.backup;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.snapshot.Snapshot;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.state.TableState;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table's own folder: in a snapshot, in a copy that was made by hand, or in the store that is being served. */
record FolderSource(String location, StoredLog log, TableImage image, DataFolders data) implements Source {
    /** The log's newest version, if the log is whole, or else {@code version}. */
    static FolderSource of(Store folder, String incarnation, @Nullable Long version, Copier copier) {
        StoredLog log = new StoredLog(folder, incarnation, copier.resources());
        try {
            TableImage image = version == null ? newest(log, folder) : log.imageAt(version);
            return new FolderSource(folder.location(), log, image, new DataFolders(folder, image.definition(), copier));
        } catch (RuntimeException e) {
            log.close();
            throw e;
        }
    }

    private static TableImage newest(StoredLog log, Store folder) {
        TableState state;
        try {
            state = log.newest();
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
        // A seal leaves the files in the state, but a drop of format 1 or 2 does not.
        if (!state.exists() && state.successor() == null) {
            throw LedgerlineException.notFound("The log in " + folder.location() + " ends without a table.");
        }
        return TableImage.of(state);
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
        return allowsMissing ? data.narrow(image.files(), storage()) : image.files();
    }

    @Override
    public Original originalOf(FileWalk.File file) {
        return new Original(data.fileOf(file), null);
    }

    @Override
    public void close() {
        log.close();
    }
}
