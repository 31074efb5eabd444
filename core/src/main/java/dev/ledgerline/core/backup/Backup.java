package dev.ledgerline.core.backup;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PinInfo;
import dev.ledgerline.core.backup.EntriesSince.Fate;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.log.snapshot.DeadRows;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to copy a pinned version into a {@link BackupFolder}. Not thread-safe.
 *
 * <p>While the pin is in the log, neither cleanup nor vacuum takes anything that the version needs, and no path of it is
 * freed for another file. A pin that has left the log never returns. So if it is still there after the last read, every
 * read met the version's own file, and only then is the manifest written.
 */
public final class Backup {
    private static final Logger LOG = LoggerFactory.getLogger(Backup.class);
    private static final String REMEDY = "No backup was made, and the earlier ones are unchanged. Put the file back or"
            + " remove its entry, or pass --allow-missing to back up the entry without it.";

    /** How many of the copies that earlier backups made are looked for. If one is gone, all are. */
    private static final int SAMPLED_COPIES = 10_000;

    private static final int MOST_NAMED = 10;

    private static final Duration SAVE_AT_MOST_EVERY = Duration.ofSeconds(1);
    private static final Duration SAVE_AT_LEAST_EVERY = Duration.ofMinutes(1);

    private final BackupFolder folder;
    private final Copier copier;
    private final Resources resources;
    private final Options options;
    private final Tally tally;
    private final List<String> firstProblems = new ArrayList<>();
    private long problems;

    /**
     * How strict it is.
     *
     * @param allowsMissing whether an entry whose file is unsound is copied without it
     * @param readsBack whether all that earlier backups copied is read, and copied again if it is damaged
     * @param dropsEarlier whether all is copied anew, and the earlier backups are then deleted
     */
    public record Options(boolean allowsMissing, boolean readsBack, boolean dropsEarlier) {
        public Options(boolean allowsMissing, boolean readsBack) {
            this(allowsMissing, readsBack, false);
        }
    }

    /** What was copied, the number of the backup in its folder, and how many earlier ones it has dropped. */
    public record Result(long number, CopyReport copy, long dropped) {}

    /** Takes the folder for this name's backups as {@code target}. */
    public Backup(Store target, Copier copier, Options options) {
        this(new BackupFolder(target, copier.resources()).inNewestGeneration(), copier, options);
    }

    private Backup(BackupFolder folder, Copier copier, Options options) {
        this.folder = folder;
        this.copier = copier;
        this.resources = copier.resources();
        this.options = options;
        this.tally = new Tally(options.allowsMissing(), REMEDY);
    }

    /** {@code requirePin} asks the sequencer, and throws unless the pin is still in the log. */
    public Result run(PinInfo pin, Runnable requirePin) {
        Result result = attempt(pin, requirePin);
        requireNoProblems(result);
        return result;
    }

    private synchronized void report(String problem) {
        if (problems++ < MOST_NAMED) {
            firstProblems.add(problem);
        }
    }

    private synchronized void requireNoProblems(Result result) {
        if (problems > 0) {
            throw new LedgerlineException(
                    ErrorCode.CORRUPT,
                    "Version " + result.copy().version() + " is backup " + result.number() + " in "
                            + folder.store().location()
                            + ", but the check has found more than it could mend. " + String.join(" ", firstProblems)
                            + (problems > MOST_NAMED ? " There are " + problems + " such problems in all." : ""));
        }
    }

    private Result attempt(PinInfo pin, Runnable requirePin) {
        Store table = copier.open(pin.location());
        try (StoredLog log = new StoredLog(new Sources.LogIn(table, pin.incarnation(), null, null), resources)) {
            if (!log.isThere()) {
                // The coordinators know if the table has ended or its folder is gone.
                requirePin.run();
                throw LedgerlineException.badRequest("The coordinators keep the table in " + pin.location()
                        + ", but this machine does not see it there. Run the command where it does.");
            }
            TableImage image = log.imageAt(pin.version());
            DataFolders data = new DataFolders(table, image.definition(), copier);
            requireApart(data);
            BackupManifest last = requireUndropped();
            copyRuns(
                    image,
                    log.storage(),
                    last == null || options.readsBack()
                            ? List.of()
                            : last.image().storedRuns());
            List<RunRef> index =
                    copyFiles(image, data, new EntriesSince(last, folder.storage(), image, log), requirePin);
            BackupManifest manifest =
                    new BackupManifest(image, index, tally.reportOn(image).missingFiles(), false, folder.generation());
            if (options.dropsEarlier() && problems == 0) {
                return new Backup(folder.inFreshGeneration(), copier, options)
                        .replace(folder, manifest, data, log, requirePin);
            }
            long number = publish(manifest, log, requirePin);
            if (options.readsBack()) {
                new EarlierBackups(
                                folder,
                                data,
                                copier,
                                tally,
                                (earlier, checked) -> copyRuns(earlier, log.storage(), checked))
                        .mend(manifest)
                        .forEach(this::report);
            }
            return new Result(number, tally.reportOn(image), 0);
        } catch (LedgerlineException e) {
            if (e.code() == ErrorCode.CORRUPT
                    || e.code() == ErrorCode.VERSION_EXPIRED
                    || e.code() == ErrorCode.NOT_FOUND) {
                // Without the pin, a missing file is no damage. And the coordinators know if the log has lost its end.
                requirePin.run();
            }
            if (e.code() == ErrorCode.CORRUPT) {
                requireUndropped();
            }
            throw e instanceof CorruptException damage ? unreadable(damage) : e;
        }
    }

    /** Makes a backup of {@code earlier}, which is not published, the first of this generation, and drops the others. */
    private Result replace(
            BackupFolder earlier, BackupManifest unpublished, DataFolders data, StoredLog log, Runnable requirePin) {
        TableImage image = unpublished.image();
        copyRuns(image, log.storage(), List.of());
        List<RunRef> index = new CarryOver(earlier, folder, data, copier, tally).copy(unpublished);
        tally.leftOut(unpublished.missingFiles());
        long number = publish(
                new BackupManifest(image, index, unpublished.missingFiles(), false, folder.generation()),
                log,
                requirePin);
        return new Result(number, tally.reportOn(image), folder.dropEarlier(number));
    }

    private static LedgerlineException unreadable(CorruptException damage) {
        return new LedgerlineException(
                ErrorCode.CORRUPT,
                "The object " + damage.objectName() + " is missing or damaged. No backup was made, and the earlier ones"
                        + " are unchanged. Run verify, and then checkpoint --full, which rebuilds what it can.",
                damage);
    }

    private void requireApart(DataFolders data) {
        Store target = folder.store();
        if (data.contain(target)
                || !target.list(Placement.METADATA + "/", "", 1).isEmpty()) {
            throw LedgerlineException.badRequest(
                    target.location()
                            + " belongs to a table, so it cannot hold a backup. Nothing was written. Name another store with --to.");
        }
    }

    /** @param checked the runs that an earlier backup has read back */
    private void copyRuns(TableImage image, Storage source, List<RunRef> checked) {
        List<RunRef> runs = image.storedRuns();
        LongConsumer done = copier.meter()
                .begin(
                        "Copying the entries",
                        runs.stream().mapToLong(RunRef::bytes).sum(),
                        "bytes");
        for (RunRef run : runs) {
            List<String> names = run.objectNames();
            if (copyAbsent(source, names, done) || !checked.contains(run) || bytesOf(names) != run.bytes()) {
                mendUnlessSound(source, names, storage -> storage.readBack(run, Cores.Priority.BULK));
            }
        }
        for (DeadRows.Saved bitmap : image.storedBitmaps()) {
            List<String> names = List.of(bitmap.id().objectName("dead"));
            copyAbsent(source, names, bytes -> {});
            mendUnlessSound(source, names, bitmap::read);
        }
    }

    /** Returns whether any was. */
    private boolean copyAbsent(Storage source, List<String> names, LongConsumer done) {
        AtomicBoolean copied = new AtomicBoolean();
        resources.cores().forEachBlocking(names.size(), i -> {
            String name = names.get(i);
            String place = folder.mended().placeOf(name);
            long size = folder.contents().size(place);
            if (size >= 0) {
                folder.contents().makeDurable(place);
            } else {
                size = source.store().size(name);
                if (size < 0) {
                    throw CorruptException.missing(source.store().location() + "/" + name);
                }
                new StoredFile(source.store(), name, size).copyTo(folder.contents(), place, ContentCheck.NONE, null);
                copied.set(true);
            }
            done.accept(size);
        });
        return copied.get();
    }

    private long bytesOf(List<String> names) {
        AtomicLong bytes = new AtomicLong();
        resources
                .cores()
                .forEachBlocking(
                        names.size(), i -> bytes.addAndGet(folder.mended().size(names.get(i))));
        return bytes.get();
    }

    /** Replaces the damaged ones of {@code names}, from a source that is sound. */
    private void mendUnlessSound(Storage source, List<String> names, Consumer<Storage> check) {
        for (Set<String> mended = new HashSet<>(); ; ) {
            try {
                check.accept(folder.storage());
                return;
            } catch (CorruptException damage) {
                String name = damage.objectName();
                if (!names.contains(name) || !mended.add(name)) {
                    throw damage.renamed(folder.contents().location() + "/" + name);
                }
                check.accept(source);
                folder.mended().giveUp(name);
                copyAbsent(source, List.of(name), bytes -> {});
            }
        }
    }

    private List<RunRef> copyFiles(TableImage image, DataFolders data, EntriesSince since, Runnable requirePin) {
        try (CopyIndex index = new CopyIndex(folder)) {
            Snapshot files = options.allowsMissing()
                    ? data.narrow(image.files(), index.runs(), folder.storage())
                    : image.files();
            tally.leftOut(image.files().liveFiles() - files.liveFiles());
            if (files.liveFiles() == 0) {
                return List.of();
            }
            long stride = options.readsBack() ? 1 : files.liveFiles() / SAMPLED_COPIES + 1;
            if (new Pass(data, since, index, stride).run(files, requirePin) && stride > 1) {
                tally.forgetUnsound();
                new Pass(data, since, index, 1).run(files, requirePin);
            }
            return index.runs();
        }
    }

    /** The pin is asked for after the listing, so no backup of a later table of this name comes before this one. */
    private long publish(BackupManifest manifest, StoredLog log, Runnable requirePin) {
        while (true) {
            long number = folder.backups().findFirst().orElse(0) + 1;
            requirePin.run();
            BackupManifest last = requireUndropped();
            boolean isOvertaken = last != null && hasOvertaken(last, manifest, log);
            if (last != null && isOvertaken && last.generation() < folder.generation()) {
                throw LedgerlineException.conflict(
                        "A backup of a later version has finished meanwhile, so none was dropped. Run this one again.",
                        log.newest().version());
            } else if (folder.publish(number, isOvertaken ? manifest.asOvertaken() : manifest)) {
                // The number may be that of a backup which was dropped since the listing.
                requireUndropped();
                return number;
            }
        }
    }

    /** Returns the newest backup, unless that drops this one's generation. */
    private @Nullable BackupManifest requireUndropped() {
        BackupManifest newest = folder.newestSound();
        if (newest != null && newest.generation() > folder.generation()) {
            throw LedgerlineException.conflict(
                    "Another backup has dropped the earlier ones, and what this one had copied. Run it again.",
                    newest.image().version());
        }
        return newest;
    }

    /** A version that the log lacks is not a later one: the store has been set back since. */
    private static boolean hasOvertaken(BackupManifest other, BackupManifest own, StoredLog log) {
        long version = other.image().version();
        return other.image().tableId().equals(own.image().tableId())
                && version > own.image().version()
                && version <= log.newest().version();
    }

    /** One walk over the data files. */
    private final class Pass {
        private final DataFolders data;
        private final EntriesSince since;
        private final CopyIndex index;
        private final long stride;
        private long position = resources.platform().randomLong() >>> 2;
        private volatile boolean hasMetDamage;

        /** @param stride one in so many of the earlier copies is looked for */
        Pass(DataFolders data, EntriesSince since, CopyIndex index, long stride) {
            this.since = since;
            this.data = data;
            this.index = index;
            this.stride = stride;
        }

        /** Returns whether an earlier copy was gone. */
        boolean run(Snapshot files, Runnable requirePin) {
            LongConsumer done = copier.meter().begin("Copying the data files", files.liveFiles(), "files");
            Platform platform = resources.platform();
            long startNanos = platform.nanoTime();
            long savedNanos = startNanos;
            try (FileWalk walk = new FileWalk(folder.storage(), files, index.runs())) {
                for (List<FileWalk.File> batch = walk.nextBatch(); !batch.isEmpty(); batch = walk.nextBatch()) {
                    index.add(copy(batch, done));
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
        private RowBatch copy(List<FileWalk.File> batch, LongConsumer done) {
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
                return options.readsBack() && hasChanged(file, earlier) ? storeChanged(file, earlier) : earlier;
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
            } else if (options.readsBack() && hasChanged(file, earlier)) {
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
            report("The file " + data.fileOf(file).location()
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
            return options.readsBack() ? stored.has(copy.checksum()) : stored.isThere();
        }
    }
}
