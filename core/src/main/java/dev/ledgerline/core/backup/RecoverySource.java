package dev.ledgerline.core.backup;

import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RunRef;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a table is recovered from: a backup, or a table's own folder. */
interface RecoverySource extends AutoCloseable {
    /** A data file, its checksum if that is known, and where else to look if it is unsound. */
    record Original(StoredFile file, @Nullable Integer checksum, Supplier<List<StoredFile>> spares) {}

    /** The folder, for messages. */
    String location();

    TableImage image();

    /** The highest version that the folder tells of, whichever is recovered. */
    long highestVersion();

    /** Holds the image's runs, and those of {@link #index}. */
    Storage storage();

    /** The runs of a {@link CopyIndex}, if there is one. */
    List<RunRef> index();

    /** The image's files, less some that are known to be missing and may be. */
    Snapshot filesToCopy(boolean allowsMissing);

    /**
     * Null if the entry was copied without its file on purpose.
     *
     * @throws CorruptException if the file should have a place, and has none
     */
    @Nullable
    Original originalOf(FileWalk.File file);

    @Override
    void close();
}
