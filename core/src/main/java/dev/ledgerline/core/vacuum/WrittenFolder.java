package dev.ledgerline.core.vacuum;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.store.Store;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a writer from committing its files to a backup that has taken the place of the directory in which it stored
 * them. The backup has the same table id, so no coordinator can tell. Make it before the first file is stored. Thread-safe.
 */
public final class WrittenFolder {
    private static final Logger LOG = LoggerFactory.getLogger(WrittenFolder.class);

    /** The paths of a writer's new files. */
    public interface Paths {
        void forEach(Consumer<String> action);
    }

    /** A new folder can get the inode of a removed one, and a copy made of hard links shares its original's dates. */
    private record Copy(@Nullable Object identity, OptionalLong arrivedMillis) {}

    private final Store folder;
    private final @Nullable Copy first;

    public WrittenFolder(Store folder) {
        this.folder = folder;
        this.first = folder.isRemote() ? null : look();
    }

    /** For each attempt to commit. */
    public void requireHolds(Paths written) {
        if (looksNew(true)) {
            require(written, ErrorCode.CONFLICT, "This attempt to commit was not sent.");
        }
    }

    /** For a commit that has been confirmed, perhaps by the backup. A failed look does not have it run again. */
    public void requireStillHolds(Paths written) {
        if (!looksNew(false)) {
            return;
        }
        require(
                written,
                ErrorCode.OUTCOME_UNKNOWN,
                "The commit may have reached the new folder. Run ledgerline verify --data, restore the version before"
                        + " the commit if files are missing, and write the rows again.");
    }

    /** A new mount or owner also makes a folder look new, so its files decide. */
    private void require(Paths written, ErrorCode code, String remedy) {
        AtomicReference<@Nullable String> lacking = new AtomicReference<>();
        try {
            written.forEach(path -> {
                if (lacking.get() == null && folder.size(path) < 0) {
                    lacking.set(path);
                }
            });
        } catch (LedgerlineException e) {
            throw new LedgerlineException(
                    code,
                    "The folder %s may have been replaced during this write. %s %s"
                            .formatted(folder.location(), e.detail(), remedy),
                    e);
        }
        if (lacking.get() != null) {
            throw new LedgerlineException(
                    code,
                    "The folder %s was replaced during this write, and lacks its file %s. %s"
                            .formatted(folder.location(), lacking.get(), remedy));
        }
    }

    private boolean looksNew(boolean ifUnknown) {
        try {
            return first != null && !first.equals(look());
        } catch (LedgerlineException e) {
            LOG.warn("The folder {} could not be looked at again: {}", folder.location(), e.detail());
            return ifUnknown;
        }
    }

    private Copy look() {
        return new Copy(folder.folderIdentity(), arrivalOfLog());
    }

    /** A writer need not be allowed into the log's folder. */
    private OptionalLong arrivalOfLog() {
        try {
            return folder.under(Storage.FOLDER).arrivedMillis(Log.nameOf(0));
        } catch (LedgerlineException e) {
            return OptionalLong.empty();
        }
    }
}
