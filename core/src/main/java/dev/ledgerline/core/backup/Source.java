package dev.ledgerline.core.backup;

import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.snapshot.Snapshot;
import dev.ledgerline.core.snapshot.Storage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a table is recovered from: a backup, or a table's own folder. */
interface Source extends AutoCloseable {
    /** A data file, and its checksum if that is known. */
    record Original(StoredFile file, @Nullable Integer checksum) {}

    /** The folder, for messages. */
    String location();

    TableImage image();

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
