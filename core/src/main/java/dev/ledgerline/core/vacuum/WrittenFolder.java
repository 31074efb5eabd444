package dev.ledgerline.core.vacuum;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.Log;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.store.Store;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a writer from committing its files to a backup that has taken the place of the directory in which it stored
 * them. The backup has the same table id, so no coordinator can tell. Make it before the first file is stored. Thread-safe.
 */
public final class WrittenFolder {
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
        require(written, ErrorCode.CONFLICT, "Nothing was written. Write the rows again.");
    }

    /** For a commit that has been confirmed, perhaps by the backup. */
    public void requireStillHolds(Paths written) {
        require(
                written,
                ErrorCode.OUTCOME_UNKNOWN,
                "The commit may have reached the new folder. Run ledgerline verify --data, restore the version before"
                        + " the commit if files are missing, and write the rows again.");
    }

    /** A new mount or owner also makes a folder look new, so its files decide. */
    private void require(Paths written, ErrorCode code, String remedy) {
        if (first == null || first.equals(look())) {
            return;
        }
        written.forEach(path -> {
            if (folder.size(path) < 0) {
                throw new LedgerlineException(
                        code,
                        "The folder %s was replaced during this write, and lacks its file %s. %s"
                                .formatted(folder.location(), path, remedy));
            }
        });
    }

    private Copy look() {
        return new Copy(folder.folderIdentity(), folder.under(Storage.FOLDER).arrivedMillis(Log.nameOf(0)));
    }
}
