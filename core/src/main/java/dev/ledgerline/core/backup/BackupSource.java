package dev.ledgerline.core.backup;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.CorruptException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One whole backup. */
record BackupSource(BackupFolder folder, BackupManifest manifest, long highestVersion) implements RecoverySource {
    private static final int MOST_NAMED = 20;

    /** The one that the options choose, or else the newest. Of several that fit, it is the one with most files. */
    static BackupSource of(BackupFolder folder, Recover.Options options) {
        List<BackupSummary> all = folder.summaries();
        BackupSummary.Subject wanted = choose(folder, all, options);
        BackupSummary best = all.stream()
                .filter(backup -> backup.subject().equals(wanted))
                .filter(backup -> options.backup() == null || options.backup() == backup.number())
                .min(Comparator.comparingLong(BackupSummary::missingFiles)
                        .thenComparingLong(backup -> -backup.number()))
                .orElseThrow();
        if (best.missingFiles() > 0 && !options.allowsMissing()) {
            throw incomplete(folder, best, all);
        }
        long highest =
                all.stream().mapToLong(backup -> backup.subject().version()).reduce(0, Math::max);
        BackupManifest manifest = folder.manifest(best.number());
        return new BackupSource(folder.in(manifest.generation()), manifest, highest);
    }

    private static BackupSummary.Subject choose(BackupFolder folder, List<BackupSummary> all, Recover.Options options) {
        String location = folder.store().location();
        Long version = options.version();
        Long number = options.backup();
        if (number != null || version == null) {
            folder.backups()
                    .filter(found -> number == null || found == number)
                    .limit(1)
                    .forEach(found -> requireSound(folder, found, all));
        }
        List<BackupSummary> fitting = all.stream()
                .filter(backup -> version == null || version == backup.subject().version())
                .filter(backup -> number == null || number == backup.number())
                .filter(backup -> number != null || version != null || !backup.overtaken())
                .toList();
        if (fitting.isEmpty()) {
            throw LedgerlineException.notFound(location + " has no backup" + (number == null ? "" : " " + number)
                    + (version == null ? "" : " of version " + version) + "." + choices(all));
        } else if (version != null
                && fitting.stream().map(BackupSummary::subject).distinct().count() > 1) {
            throw LedgerlineException.badRequest("Several backups in " + location + " have a version " + version
                    + ", with other contents. Nothing was recovered." + choices(fitting));
        }
        return fitting.get(0).subject();
    }

    private static void requireSound(BackupFolder folder, long number, List<BackupSummary> all) {
        try {
            folder.manifest(number);
        } catch (CorruptException e) {
            throw new LedgerlineException(
                    ErrorCode.CORRUPT,
                    "The manifest of backup " + number + ", " + folder.store().location() + "/" + e.objectName()
                            + ", is damaged. Nothing was recovered." + choices(all),
                    e);
        }
    }

    private static LedgerlineException incomplete(BackupFolder folder, BackupSummary chosen, List<BackupSummary> all) {
        return new LedgerlineException(
                ErrorCode.CORRUPT,
                "Backup " + chosen.number() + " in " + folder.store().location() + " was made without "
                        + chosen.missingFiles() + " of its data files. Nothing was recovered. Pass --allow-missing to"
                        + " recover their entries without them"
                        + all.stream()
                                .filter(backup -> backup.missingFiles() == 0)
                                .findFirst()
                                .map(whole -> ", or take the newest whole one with " + whole.describe())
                                .orElse("")
                        + ".");
    }

    private static String choices(List<BackupSummary> backups) {
        Set<BackupSummary.Subject> named = new HashSet<>();
        return backups.isEmpty()
                ? ""
                : backups.stream()
                        .filter(backup -> named.add(backup.subject()))
                        .limit(MOST_NAMED)
                        .map(BackupSummary::describe)
                        .collect(Collectors.joining("; ", " The latest to choose from: ", "."));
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
            DataCopies copies = folder.copies();
            return new Original(copies.fileOf(copy, file), copy.checksum(), () -> copies.sparesOf(copy, file));
        } else if (manifest.missingFiles() == 0) {
            throw new CorruptException("runs/", "the index of copies lacks " + file.path());
        }
        return null;
    }

    @Override
    public void close() {}
}
