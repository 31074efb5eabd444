package dev.ledgerline.core.backup;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.RecoveryInfo;
import dev.ledgerline.api.RecoveryRequest;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.envelope.Envelope;
import dev.ledgerline.core.log.DatedRun;
import dev.ledgerline.core.log.Receipt;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.merge.RunMerger;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.CorruptException;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The caller's side of one recovery: checks a {@link RecoverySource} while it copies it into the folder that the
 * {@linkplain Recoveries coordinators} choose. Nothing names that folder until they publish it, and a repeat goes on in
 * it. Not thread-safe.
 */
public final class Recover {
    private static final Logger LOG = LoggerFactory.getLogger(Recover.class);
    private static final String REMEDY = "Nothing was recovered. Put the file back, choose another --version, or pass"
            + " --allow-missing to recover the entry without it.";

    private final Copier copier;
    private final Resources resources;
    private final Options options;
    private final Tally tally;

    /**
     * Without a version or a backup's number, the source's newest is recovered.
     *
     * @param discard see {@link RecoveryRequest}
     */
    public record Options(
            @Nullable Long version,
            boolean replace,
            boolean allowsMissing,
            @Nullable Long backup,
            @Nullable String discard) {
        public Options(@Nullable Long version, boolean replace, boolean allowsMissing) {
            this(version, replace, allowsMissing, null, null);
        }

        public Options withBackup(@Nullable Long number) {
            return new Options(version, replace, allowsMissing, number, discard);
        }

        public Options withDiscard(@Nullable String tableId) {
            return new Options(version, replace, allowsMissing, backup, tableId);
        }
    }

    /** The folder that was read, what was copied, and the table that it became. */
    public record Result(String source, CopyReport copy, RecoveryInfo table) {}

    /** It is not replaced, since that takes a delete, which could land late. */
    private static final class StaleCopy extends LedgerlineException {
        private static final long serialVersionUID = 1;

        StaleCopy(String location) {
            super(ErrorCode.CORRUPT, "An earlier attempt has left " + location + ", which differs from its source.");
        }
    }

    public Recover(Copier copier, Options options) {
        this.copier = copier;
        this.resources = copier.resources();
        this.options = options;
        this.tally = new Tally(options.allowsMissing(), REMEDY);
    }

    /** {@code begin} and {@code publish} call those methods of a coordinator's {@link Recoveries} */
    public Result run(
            Store from,
            String name,
            Function<RecoveryRequest, RecoveryInfo> begin,
            Function<String, RecoveryInfo> publish) {
        try {
            return attempt(from, name, begin, publish);
        } catch (StaleCopy stale) {
            LOG.warn("{} Starting again in a new folder.", stale.detail());
            return new Recover(copier, options).attempt(from, name, begin, publish);
        }
    }

    private Result attempt(
            Store from,
            String name,
            Function<RecoveryRequest, RecoveryInfo> begin,
            Function<String, RecoveryInfo> publish) {
        Sources sources = new Sources(copier, options);
        Sources.Candidate chosen = sources.find(from, name);
        try (RecoverySource source = sources.open(chosen)) {
            RecoveryInfo target =
                    begin.apply(new RecoveryRequest(identityOf(source), options.replace(), options.discard()));
            if (!sources.find(from, name).address().equals(chosen.address())) {
                throw new LedgerlineException(
                        ErrorCode.CONFLICT,
                        "Another table has just been given the name " + name + ". Nothing was recovered. Look at it"
                                + " before you run recover again.");
            }
            Store folder = copier.open(target.location());
            Store logFolder = StoredLog.logFolder(folder, target.id());
            fill(folder, logFolder, source, isServedTable(source, target));
            RecoveryInfo table = publish.apply(target.id());
            new Unreported(logFolder).withdraw();
            return new Result(source.location(), tally.reportOn(source.image()), table);
        }
    }

    /** A table's version that was asked for by number gives up later commits, so it shares no folder with its newest. */
    private String identityOf(RecoverySource source) {
        TableImage image = source.image();
        return String.join(" ", source.location(), image.tableId(), "" + image.version(), "" + image.timeMillis())
                + (source instanceof FolderSource && options.version() != null ? Intent.BY_NUMBER : "");
    }

    private boolean isServedTable(RecoverySource source, RecoveryInfo target) {
        return source instanceof FolderSource
                && options.version() == null
                && target.formerLocation() != null
                && copier.open(target.formerLocation()).location().equals(source.location());
    }

    private void fill(Store folder, Store logFolder, RecoverySource source, boolean isServedTable) {
        if (Intent.in(logFolder) == null) {
            throw LedgerlineException.badRequest("The coordinators keep the table in " + folder.location()
                    + ", but this machine does not see it there. Run the command where it does.");
        }
        try {
            copyFiles(source, folder);
            Prepared earlier = Prepared.in(logFolder);
            if (earlier != null) {
                readBack(earlier.image(), logFolder);
            } else {
                TableImage image = rewrite(source, Storage.in(logFolder, resources));
                new Unreported(logFolder).leave();
                new Prepared(image, source.highestVersion(), isServedTable).writeTo(logFolder);
            }
        } catch (StaleCopy stale) {
            Envelope.WITNESS.create(logFolder, Intent.GIVEN_UP, "");
            throw stale;
        } catch (CorruptException damage) {
            throw new LedgerlineException(
                    ErrorCode.CORRUPT,
                    "The copy in " + source.location() + " is not whole: " + damage.objectName()
                            + " is missing or damaged. Nothing was recovered. Put it back, or choose another --version.",
                    damage);
        }
    }

    private void readBack(TableImage image, Store logFolder) {
        Storage storage = Storage.in(logFolder, resources);
        try {
            image.storedRuns().forEach(run -> storage.readBack(run, Cores.Priority.BULK));
        } catch (CorruptException damage) {
            throw new StaleCopy(logFolder.location() + "/" + damage.objectName());
        }
    }

    private void copyFiles(RecoverySource source, Store folder) {
        Snapshot files = source.filesToCopy(options.allowsMissing());
        tally.leftOut(source.image().files().liveFiles() - files.liveFiles());
        LongConsumer done = copier.meter().begin("Copying the data files", files.liveFiles(), "files");
        try (FileWalk walk = new FileWalk(source.storage(), files, source.index())) {
            while (true) {
                List<FileWalk.File> batch = walk.nextBatch();
                if (batch.isEmpty()) {
                    return;
                }
                copier.forEach(batch, i -> {
                    copy(source.originalOf(batch.get(i)), folder, batch.get(i).path());
                    done.accept(1);
                });
            }
        }
    }

    private void copy(RecoverySource.@Nullable Original original, Store folder, String path) {
        if (original == null) {
            tally.leftOut(1);
        } else if (Names.isValid(path) && folder.size(path) >= 0) {
            requireSame(original, new StoredFile(folder, path, original.file().size()));
            // An earlier attempt may have died before it was durable.
            folder.makeDurable(path);
        } else {
            try {
                if (copySound(original, folder, path) == null) {
                    requireSame(
                            original,
                            new StoredFile(folder, path, original.file().size()));
                }
                tally.copied(original.file().size());
            } catch (StoredFile.Unsound problem) {
                tally.unsound(problem);
            }
        }
    }

    private void requireSame(RecoverySource.Original original, StoredFile copy) {
        if (!copy.isThere()) {
            throw new StaleCopy(copy.location());
        }
        Integer checksum = original.checksum();
        try {
            checksum = checksum != null ? checksum : original.file().checksum(copier.check());
        } catch (StoredFile.Unsound lostSince) {
            // The earlier attempt checked its copy, which is all that is left.
            return;
        }
        if (!copy.has(checksum)) {
            throw new StaleCopy(copy.location());
        }
    }

    /** Null if the name was taken. */
    private @Nullable Integer copySound(RecoverySource.Original original, Store folder, String path) {
        Integer checksum = original.checksum();
        try {
            return original.file().copyTo(folder, path, copier.check(), checksum);
        } catch (StoredFile.Unsound problem) {
            return original.spares().get().stream()
                    .filter(spare -> checksum != null && spare.has(checksum))
                    .findFirst()
                    .orElseThrow(() -> problem)
                    .copyTo(folder, path, copier.check(), checksum);
        }
    }

    /** Writes the live entries as new runs, one window of arrival each, in which no file is an imported one. All counts as of slot 0. */
    private TableImage rewrite(RecoverySource source, Storage target) {
        TableImage image = source.image();
        Storage from = source.storage();
        long files = image.files().liveFiles();
        LongConsumer done = copier.meter().begin("Writing the entries", files, "files");
        List<LiveRun> runs = new ArrayList<>();
        for (List<LiveRun> window : image.windows()) {
            RunRef run = adopt(from.open(new Snapshot(window)), target);
            if (run != null) {
                runs.add(LiveRun.whole(run));
                done.accept(run.rows());
            }
        }
        List<DatedRun> keys = new ArrayList<>();
        for (DatedRun old : image.keys()) {
            RunRef run = adopt(from.openWhole(List.of(old.ref())), target);
            keys.add(
                    new DatedRun(Objects.requireNonNull(run), old.count(), old.newestMillis(), old.newestVersion(), 0));
        }
        List<Receipt> receipts = image.receipts().stream()
                .map(old -> new Receipt(old.key(), old.outcome(), old.version(), old.timeMillis(), 0))
                .toList();
        return new TableImage(
                image.features(),
                image.tableId(),
                image.version(),
                image.timeMillis(),
                image.definition().withRoot(null),
                image.epochs(),
                new Snapshot(runs),
                keys,
                receipts,
                image.sameColumns());
    }

    private static @Nullable RunRef adopt(List<MaskedRun> runs, Storage target) {
        return target.readBack(RunMerger.mergeAsOwnFiles(runs, target.runs(), 0), Cores.Priority.BULK);
    }
}
