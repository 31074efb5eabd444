package dev.ledgerline.core.backup;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.disk.Spill;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.Runs;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Names;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads all that a folder's earlier backups need, and copies again what is damaged and still in the table's folder. What a
 * backup shares with the whole one after it is not read twice.
 *
 * @param mendRuns checks an image's runs but those that it is given, and replaces damaged ones
 */
record EarlierBackups(
        BackupFolder folder,
        DataFolders data,
        Copier copier,
        Tally tally,
        BiConsumer<TableImage, List<RunRef>> mendRuns) {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierBackups.class);

    /** Returns a sentence for each backup that stays damaged, unless another holds as much of the same version. */
    List<String> mend(BackupManifest checked) {
        List<String> problems = new ArrayList<>();
        Map<BackupSummary.Subject, Long> fewestMissing = new HashMap<>();
        fewestMissing.put(BackupSummary.of(0, checked).subject(), checked.missingFiles());
        long[] numbers = folder.backups().toArray();
        LongConsumer done = copier.meter().begin("Checking the earlier backups", numbers.length, "backups");
        BackupManifest whole = checked;
        for (long number : numbers) {
            boolean isCovered = false;
            try {
                BackupManifest manifest = folder.manifest(number);
                if (manifest.generation() != folder.generation()) {
                    // It is being dropped.
                    continue;
                }
                BackupSummary.Subject subject =
                        BackupSummary.of(number, manifest).subject();
                isCovered = manifest.missingFiles() >= fewestMissing.getOrDefault(subject, Long.MAX_VALUE);
                String damaged = mendRuns(manifest, whole);
                mendFiles(manifest, whole);
                if (damaged == null) {
                    whole = manifest;
                } else {
                    LOG.warn("{} is damaged, but not where a recovery of backup {} reads it.", damaged, number);
                }
                fewestMissing.merge(subject, manifest.missingFiles(), Math::min);
            } catch (CorruptException | StoredFile.Unsound damage) {
                if (!isCovered) {
                    problems.add(lost(number, damage));
                }
            }
            done.accept(1);
        }
        return problems;
    }

    private static String lost(long number, LedgerlineException damage) {
        String cause = damage instanceof CorruptException object
                ? "The object " + object.objectName() + " is missing or damaged."
                : damage.detail();
        return "Backup " + number + " is not whole. " + cause + " Put it back, or give that backup up by removing "
                + BackupFolder.manifestName(number) + ".";
    }

    /** Returns the name of an object that stays damaged although the entries can be recovered, or null. */
    private @Nullable String mendRuns(BackupManifest manifest, BackupManifest whole) {
        Storage storage = folder.storage();
        TableImage image = manifest.image();
        try {
            mendRuns.accept(image, whole.image().storedRuns());
            manifest.index().stream()
                    .filter(run -> !whole.index().contains(run))
                    .forEach(run -> storage.readBack(run, Cores.Priority.BULK));
            return null;
        } catch (CorruptException damage) {
            image.windows().forEach(window -> readAsRecoveryDoes(storage.open(new Snapshot(window))));
            image.keys().forEach(keys -> readAsRecoveryDoes(storage.openWhole(List.of(keys.ref()))));
            return damage.objectName();
        }
    }

    private void readAsRecoveryDoes(List<MaskedRun> runs) {
        try (Spill spill = copier.resources().disk().newSpill()) {
            RunMerger.mergeAsOwnFiles(runs, new Runs(spill, copier.resources()), 0);
        }
    }

    private void mendFiles(BackupManifest manifest, BackupManifest whole) {
        Storage storage = folder.storage();
        if (!manifest.hasDataFiles()) {
            return;
        }
        try (FileWalk walk = new FileWalk(storage, manifest.image().files(), manifest.index());
                FileWalk checked = new FileWalk(storage, whole.image().files(), whole.index())) {
            Deque<FileWalk.File> ahead = new ArrayDeque<>();
            for (List<FileWalk.File> batch = walk.nextBatch(); !batch.isEmpty(); batch = walk.nextBatch()) {
                List<FileWalk.File> unchecked = batch.stream()
                        .filter(file -> file.ownCopy() != null && !isShared(file, checked, ahead))
                        .toList();
                copier.forEach(unchecked, i -> mend(unchecked.get(i)));
            }
        }
    }

    private void mend(FileWalk.File file) {
        Copy copy = Objects.requireNonNull(file.ownCopy());
        DataCopies copies = folder.copies();
        try {
            copies.fileOf(copy, file).require(copy.checksum());
        } catch (StoredFile.Unsound damage) {
            if (copies.sparesOf(copy, file).stream().noneMatch(spare -> spare.has(copy.checksum()))) {
                // No pin keeps this file, so its path may be another's at any moment.
                StoredFile original = data.lastingFileOf(file);
                if (!original.has(copy.checksum())
                        || copies.store(original, file, copier.check(), tally::copied)
                                        .checksum()
                                != copy.checksum()) {
                    throw damage;
                }
            }
        }
    }

    /** Moves {@code checked} on to the path of {@code file}. {@code ahead} is what is left of its last batch. */
    private static boolean isShared(FileWalk.File file, FileWalk checked, Deque<FileWalk.File> ahead) {
        while (!ahead.isEmpty() || ahead.addAll(checked.nextBatch())) {
            int order = Names.ORDER.compare(ahead.getFirst().path(), file.path());
            if (order >= 0) {
                Copy copy = ahead.getFirst().ownCopy();
                return order == 0 && copy != null && copy.inRun(file.run()).equals(file.ownCopy());
            }
            ahead.removeFirst();
        }
        return false;
    }
}
