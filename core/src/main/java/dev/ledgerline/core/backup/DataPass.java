package dev.ledgerline.core.backup;

import dev.ledgerline.core.backup.EntriesSince.Fate;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.runtime.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One walk over a version's data files, which copies those that the backup lacks. For one thread. */
final class DataPass {
    private static final Logger LOG = LoggerFactory.getLogger(DataPass.class);
    private static final Duration SAVE_AT_MOST_EVERY = Duration.ofSeconds(1);
    private static final Duration SAVE_AT_LEAST_EVERY = Duration.ofMinutes(1);

    private final BackupFolder folder;
    private final Copier copier;
    private final Tally tally;
    private final boolean readsBack;
    private final Consumer<String> problems;
    private final DataFolders data;
    private final EntriesSince since;
    private final CopyIndex index;
    private long position;
    private volatile boolean hasMetDamage;

    /** @param problems is told of files that have changed, on any thread */
    DataPass(
            BackupFolder folder,
            Copier copier,
            Tally tally,
            boolean readsBack,
            Consumer<String> problems,
            DataFolders data,
            EntriesSince since,
            CopyIndex index) {
        this.folder = folder;
        this.copier = copier;
        this.tally = tally;
        this.readsBack = readsBack;
        this.problems = problems;
        this.data = data;
        this.since = since;
        this.index = index;
        this.position = copier.resources().platform().randomLong() >>> 2;
    }

    /** Looks for one in {@code stride} of the earlier copies, and returns whether any was gone. */
    boolean run(Snapshot files, long stride, Runnable requirePin) {
        LongConsumer done = copier.meter().begin("Copying the data files", files.liveFiles(), "files");
        Platform platform = copier.resources().platform();
        long startNanos = platform.nanoTime();
        long savedNanos = startNanos;
        try (FileWalk walk = new FileWalk(folder.storage(), files, index.runs())) {
            for (List<FileWalk.File> batch = walk.nextBatch(); !batch.isEmpty(); batch = walk.nextBatch()) {
                index.add(copy(batch, stride, done));
                long nowNanos = platform.nanoTime();
                if (isTimeToSave(nowNanos - savedNanos, nowNanos - startNanos)) {
                    save(requirePin);
                    savedNanos = platform.nanoTime();
                }
            }
        }
        save(requirePin);
        return hasMetDamage;
    }

    /** The index says whose file each copy is, which only the pin vouches for. */
    private void save(Runnable requirePin) {
        requirePin.run();
        index.save();
    }

    private static boolean isTimeToSave(long unsavedNanos, long totalNanos) {
        return unsavedNanos
                >= Math.max(SAVE_AT_MOST_EVERY.toNanos(), Math.min(totalNanos / 20, SAVE_AT_LEAST_EVERY.toNanos()));
    }

    /** Returns the rows that the index lacks. */
    private RowBatch copy(List<FileWalk.File> batch, long stride, LongConsumer done) {
        List<FileWalk.File> doubtful = new ArrayList<>();
        for (FileWalk.File file : batch) {
            if (file.ownCopy() == null || position++ % stride == 0) {
                doubtful.add(file);
            }
        }
        done.accept(batch.size() - doubtful.size());
        @Nullable Copy[] copies = new Copy[doubtful.size()];
        Set<FileWalk.File> differing = ConcurrentHashMap.newKeySet();
        copier.forEach(doubtful, i -> {
            copies[i] = unlessUnsound(doubtful.get(i), () -> copyOf(doubtful.get(i), differing));
            done.accept(1);
        });
        if (!differing.isEmpty()) {
            Map<String, Fate> fates =
                    since.of(doubtful.stream().filter(differing::contains).toList());
            copier.forEach(doubtful, i -> {
                FileWalk.File file = doubtful.get(i);
                if (differing.contains(file)) {
                    copies[i] = unlessUnsound(
                            file, () -> copyOfDiffering(file, fates.getOrDefault(file.path(), Fate.UNKNOWN)));
                }
            });
        }
        RowBatch rows = new RowBatch();
        for (int i = 0; i < copies.length; i++) {
            Copy copy = copies[i];
            if (copy != null && !copy.equals(doubtful.get(i).copy())) {
                copy.addTo(rows, doubtful.get(i).path());
            }
        }
        return rows;
    }

    /** Adds the file to {@code differing} if it is in another run now and has other bytes than its sound copy. */
    private Copy copyOf(FileWalk.File file, Set<FileWalk.File> differing) {
        Copy earlier = file.copy();
        if (earlier == null || !isSound(earlier, file)) {
            if (file.ownCopy() != null) {
                hasMetDamage = true;
            }
            return store(file);
        } else if (file.ownCopy() != null) {
            return readsBack && hasChanged(file, earlier) ? storeChanged(file, earlier) : earlier;
        } else if (file.crc32c() != null) {
            return file.crc32c().intValue() == earlier.checksum() ? earlier.inRun(file.run()) : store(file);
        }
        // Neither a size nor a date shows that a path which is in another run now has the same content.
        if (data.fileOf(file).checksum(ContentCheck.NONE) != earlier.checksum()) {
            differing.add(file);
        }
        return earlier.inRun(file.run());
    }

    private Copy copyOfDiffering(FileWalk.File file, Fate fate) {
        Copy earlier = Objects.requireNonNull(file.copy());
        if (fate != Fate.KEPT) {
            if (fate == Fate.UNKNOWN) {
                requireStoredSince(file, earlier);
            }
            return store(file);
        } else if (readsBack && hasChanged(file, earlier)) {
            return storeChanged(file, earlier);
        }
        LOG.warn(
                "The file {} has changed without a commit. This backup has it as it was, in {}.",
                data.fileOf(file).location(),
                folder.copies().fileOf(earlier, file).location());
        return earlier.inRun(file.run());
    }

    /** A copy outlives an original that is plainly unsound. */
    private boolean hasChanged(FileWalk.File file, Copy copy) {
        try {
            return data.fileOf(file).checksum(copier.check()) != copy.checksum();
        } catch (StoredFile.Unsound e) {
            return false;
        }
    }

    private Copy storeChanged(FileWalk.File file, Copy earlier) {
        requireStoredSince(file, earlier);
        problems.accept("The file " + data.fileOf(file).location()
                + " has changed since it was copied. This backup has it as it is now,"
                + " and earlier ones as it was. `ledgerline verify --data` tells whether it is sound.");
        return store(file);
    }

    /** Bytes that change by themselves have rotted. */
    private void requireStoredSince(FileWalk.File file, Copy earlier) {
        StoredFile source = data.fileOf(file);
        StoredFile copy = folder.copies().fileOf(earlier, file);
        if (source.wasStoredBefore(copy)) {
            throw new StoredFile.Unsound(
                    source,
                    "seems damaged: it differs from its copy " + copy.location()
                            + ", but was not written since. If it is sound, write it again");
        }
    }

    private Copy store(FileWalk.File file) {
        return folder.copies().store(data.fileOf(file), file, copier.check(), tally::copied);
    }

    private @Nullable Copy unlessUnsound(FileWalk.File file, Supplier<Copy> copy) {
        try {
            return file.imported() ? despiteDeltasVacuum(copy) : copy.get();
        } catch (StoredFile.Unsound problem) {
            tally.unsound(problem);
            Copy own = file.ownCopy();
            // A lost copy must no longer pass for this entry's.
            return own == null ? null : own.inRun(~file.run());
        }
    }

    /** If the original has gone in the middle, a second try reads the spare. */
    private static Copy despiteDeltasVacuum(Supplier<Copy> copy) {
        try {
            return copy.get();
        } catch (StoredFile.Unsound perhapsDeleted) {
            return copy.get();
        }
    }

    private boolean isSound(Copy copy, FileWalk.File file) {
        StoredFile stored = folder.copies().fileOf(copy, file);
        return readsBack ? stored.has(copy.checksum()) : stored.isThere();
    }
}
