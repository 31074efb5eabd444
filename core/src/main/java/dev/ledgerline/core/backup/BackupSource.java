package dev.ledgerline.core.backup;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.snapshot.Snapshot;
import dev.ledgerline.core.snapshot.Storage;
import dev.ledgerline.core.store.CorruptException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One whole backup. */
record BackupSource(BackupFolder folder, Manifest manifest) implements Source {
    /** The newest backup, or the newest of {@code version}. */
    static BackupSource of(BackupFolder folder, @Nullable Long version) {
        String location = folder.store().location();
        List<Long> versions = new ArrayList<>();
        for (var numbers = folder.backups().iterator(); numbers.hasNext(); ) {
            long number = numbers.nextLong();
            Manifest manifest = version == null ? requireSound(folder, number) : folder.manifestIfSound(number);
            if (manifest != null
                    && (version == null || version == manifest.image().version())) {
                return new BackupSource(folder, manifest);
            } else if (manifest != null) {
                versions.add(manifest.image().version());
            }
        }
        throw LedgerlineException.notFound(
                versions.isEmpty()
                        ? "No backup in " + location + " was finished. Run backup again."
                        : location + " has no backup of version " + version + ". The latest are of the versions "
                                + versions.stream().distinct().limit(20).toList() + ".");
    }

    private static Manifest requireSound(BackupFolder folder, long number) {
        try {
            return folder.manifest(number);
        } catch (CorruptException e) {
            throw new LedgerlineException(
                    ErrorCode.CORRUPT,
                    "The newest backup's manifest, " + folder.store().location() + "/" + e.objectName()
                            + ", is damaged. Nothing was recovered. Name an earlier backup with --version.",
                    e);
        }
    }

    @Override
    public String location() {
        return folder.store().location();
    }

    @Override
    public TableImage image() {
        return manifest.image();
    }

    @Override
    public Storage storage() {
        return folder.storage();
    }

    @Override
    public List<RunRef> index() {
        return manifest.index();
    }

    @Override
    public Snapshot filesToCopy(boolean allowsMissing) {
        return manifest.hasDataFiles() ? image().files() : Snapshot.EMPTY;
    }

    @Override
    public @Nullable Original originalOf(FileWalk.File file) {
        Copy copy = file.ownCopy();
        if (copy != null) {
            String name = BackupFolder.dataName(copy.attempt(), file.path());
            return new Original(new StoredFile(folder.store(), name, file.size()), copy.checksum());
        } else if (manifest.missingFiles() == 0) {
            throw new CorruptException("runs/", "the index of copies lacks " + file.path());
        }
        return null;
    }

    @Override
    public void close() {}
}
