package dev.ledgerline.core.backup;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.PinInfo;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to copy a pinned version into a {@link BackupFolder}. Not thread-safe.
 *
 * <p>While the pin is in the log, neither cleanup nor vacuum takes anything that the version needs, and no path of it is
 * freed for another file. A pin that has left the log never returns. So if it is still there after the last read, every
 * read met the version's own file, and only then is the manifest written.
 */
public final class Backup {
    private static final String REMEDY = "No backup was made, and the earlier ones are unchanged. Put the file back or"
            + " remove its entry, or pass --allow-missing to back up the entry without it.";

    /** How many of the copies that earlier backups made are looked for. If one is gone, all are. */
    private static final int SAMPLED_COPIES = 10_000;

    private static final int MOST_NAMED = 10;

    private final BackupFolder folder;
    private final Copier copier;
    private final RunCopies runs;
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
        this.runs = new RunCopies(folder, copier);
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
        try (StoredLog log =
                new StoredLog(new Sources.LogIn(table, pin.incarnation(), null, null), copier.resources())) {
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
            runs.copy(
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
                                (earlier, checked) -> runs.copy(earlier, log.storage(), checked))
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
        runs.copy(image, log.storage(), List.of());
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
            DataPass pass = new DataPass(folder, copier, tally, options.readsBack(), this::report, data, since, index);
            if (pass.run(files, stride, requirePin) && stride > 1) {
                tally.forgetUnsound();
                pass.run(files, 1, requirePin);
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
}
