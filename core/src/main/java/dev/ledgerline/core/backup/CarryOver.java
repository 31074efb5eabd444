package dev.ledgerline.core.backup;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Gives a new generation the data files of a backup in the last one. They come from that backup, which may have the only
 * sound copy of one.
 */
record CarryOver(BackupFolder from, BackupFolder to, DataFolders data, Copier copier, Tally tally) {

    /** Returns the runs of the new index. */
    List<RunRef> copy(BackupManifest backup) {
        Snapshot files = backup.image().files();
        LongConsumer done = copier.meter().begin("Copying them for the new backup", files.liveFiles(), "files");
        // A backup without data files names no index, although earlier ones may have copies of its paths.
        try (CopyIndex known = new CopyIndex(from);
                CopyIndex index = new CopyIndex(to);
                FileWalk walk =
                        new FileWalk(from.storage(), files, backup.index().isEmpty() ? known.runs() : backup.index())) {
            for (List<FileWalk.File> batch = walk.nextBatch(); !batch.isEmpty(); batch = walk.nextBatch()) {
                index.add(copy(batch));
                done.accept(batch.size());
            }
            index.save();
            return index.runs();
        }
    }

    private RowBatch copy(List<FileWalk.File> batch) {
        List<FileWalk.File> copied =
                batch.stream().filter(file -> file.copy() != null).toList();
        Copy[] copies = new Copy[copied.size()];
        copier.forEach(copied, i -> copies[i] = copy(copied.get(i)));
        RowBatch rows = new RowBatch();
        for (int i = 0; i < copies.length; i++) {
            copies[i].addTo(rows, copied.get(i).path());
        }
        return rows;
    }

    private Copy copy(FileWalk.File file) {
        Copy earlier = file.ownCopy();
        if (earlier == null) {
            throw refusal(file, "is missing or damaged, and an earlier backup may have its only sound copy");
        }
        return store(from.copies().fileOf(earlier, file), file, earlier)
                .or(() -> Stream.concat(from.copies().sparesOf(earlier, file).stream(), Stream.of(data.fileOf(file)))
                        .filter(source -> source.has(earlier.checksum()))
                        .findFirst()
                        .flatMap(source -> store(source, file, earlier)))
                .orElseThrow(() -> refusal(file, "has no sound copy, and is not as it was when it was copied"));
    }

    private Optional<Copy> store(StoredFile source, FileWalk.File file, Copy earlier) {
        try {
            return Optional.of(to.copies().store(source, file, ContentCheck.NONE, tally::copied))
                    .filter(copy -> copy.checksum() == earlier.checksum());
        } catch (StoredFile.Unsound damaged) {
            return Optional.empty();
        }
    }

    private LedgerlineException refusal(FileWalk.File file, String problem) {
        return new LedgerlineException(
                ErrorCode.CORRUPT,
                "The file %s %s. No backup was made or dropped. Put the file back, or remove its entry."
                        .formatted(data.fileOf(file).location(), problem));
    }
}
