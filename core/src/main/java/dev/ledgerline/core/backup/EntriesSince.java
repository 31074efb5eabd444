package dev.ledgerline.core.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.CommitKind;
import dev.ledgerline.core.log.Entry;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.store.CorruptException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Tells from the log what has become of some paths' entries between the last backup and {@code image}. A compaction
 * moves an entry to another run, which then no longer shows whose file a copy is.
 */
record EntriesSince(@Nullable BackupManifest last, Storage backups, TableImage image, StoredLog log) {
    enum Fate {
        /** It is the entry whose file was copied. */
        KEPT,
        /** A commit, or another table, has brought new rows under its path. */
        REPLACED,
        UNKNOWN
    }

    /** For files in path order. Those of unknown fate may be left out. */
    Map<String, Fate> of(List<FileWalk.File> files) {
        Map<String, Fate> fates = new HashMap<>();
        if (last == null) {
            return fates;
        } else if (!last.image().tableId().equals(image.tableId())) {
            files.forEach(file -> fates.put(file.path(), Fate.REPLACED));
            return fates;
        }
        KeyBatch paths = new KeyBatch(files.size());
        files.stream().map(file -> file.path().getBytes(UTF_8)).forEach(path -> paths.add(path, 0, path.length));
        try {
            Map<String, Integer> copied = checksumsIn(last, paths);
            files.stream()
                    .filter(file -> file.copy() != null
                            && Objects.equals(
                                    copied.get(file.path()), file.copy().checksum()))
                    .forEach(file -> fates.put(file.path(), Fate.KEPT));
            return noteCommits(last, paths, fates) ? fates : redatedSince(last, paths);
        } catch (CorruptException damaged) {
            return Map.of();
        }
    }

    /** Returns whether the log still has them all. */
    private boolean noteCommits(BackupManifest backup, KeyBatch paths, Map<String, Fate> fates) {
        try {
            return log.forEachCommitBetween(backup.image(), image, commit -> note(commit, paths, fates));
        } catch (CorruptException cleanedUpOrDamaged) {
            return false;
        }
    }

    /** Only a commit changes an entry's date. */
    private Map<String, Fate> redatedSince(BackupManifest backup, KeyBatch paths) {
        Map<String, Long> then = datesIn(backup.image(), paths);
        Map<String, Fate> fates = new HashMap<>();
        datesIn(image, paths)
                .forEach((path, now) ->
                        fates.put(path, then.getOrDefault(path, now).equals(now) ? Fate.UNKNOWN : Fate.REPLACED));
        return fates;
    }

    private Map<String, Long> datesIn(TableImage version, KeyBatch paths) {
        Map<String, Long> dates = new HashMap<>();
        backups.open(version.files())
                .forEach(run -> find(run, paths, entry -> dates.put(entry.path(), entry.modificationTime())));
        return dates;
    }

    private Map<String, Integer> checksumsIn(BackupManifest backup, KeyBatch paths) {
        Map<String, Copy> copies = new HashMap<>();
        backups.openWhole(backup.index()).forEach(run -> find(run, paths, row -> copies.put(row.path(), Copy.at(row))));
        Map<String, Integer> checksums = new HashMap<>();
        for (MaskedRun run : backups.open(backup.image().files())) {
            find(run, paths, entry -> {
                Copy copy = copies.get(entry.path());
                if (copy != null && copy.run() == Copy.markOf(run.run().ref().id())) {
                    checksums.put(entry.path(), copy.checksum());
                }
            });
        }
        return checksums;
    }

    private void note(Entry.Commit commit, KeyBatch paths, Map<String, Fate> fates) {
        for (MaskedRun adds : log.storage().openWhole(commit.change().adds())) {
            find(adds, paths, add -> {
                boolean bringsRows = commit.info().kind() != CommitKind.RESTORE
                        && (add.flags() & (RowBatch.DATA_CHANGE | RowBatch.HAS_VECTOR)) == RowBatch.DATA_CHANGE;
                if (fates.get(add.path()) != Fate.REPLACED) {
                    fates.put(add.path(), bringsRows ? Fate.REPLACED : Fate.UNKNOWN);
                }
            });
        }
    }

    private static void find(MaskedRun run, KeyBatch paths, Consumer<EntryCursor> reader) {
        RoaringBitmap rows = new RoaringBitmap();
        run.run().find(paths, (key, row) -> rows.add(row));
        run.dead().removeFrom(rows);
        for (EntryCursor entry = run.run().entries(rows); entry.advance(); ) {
            reader.accept(entry);
        }
    }
}
