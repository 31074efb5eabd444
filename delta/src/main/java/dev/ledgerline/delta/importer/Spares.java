package dev.ledgerline.delta.importer;

import dev.ledgerline.api.At;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.backup.Mirror;
import dev.ledgerline.core.cache.FolderLook;
import dev.ledgerline.core.cache.SpareFolder;
import dev.ledgerline.core.disk.HardLinks;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.runtime.Cores;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.table.Table;
import dev.ledgerline.core.table.View;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Links a table's imported files into its {@link SpareFolder}, where they outlast the source's vacuum, and copies those that
 * cannot be linked. Once every live file has its spare, the log records that the table keeps spares, and from then on
 * refuses an entry without one. Make one for each attempt at an import. Thread-safe.
 */
final class Spares implements AutoCloseable {
    private static final int FILES_AT_ONCE = 1000;

    /** Two batches last longer than a slow request. */
    private static final int COPIES_AT_ONCE = 4000;

    private final Store source;
    private final Table table;
    private final SpareFolder folder;
    private final Cores cores;
    private final @Nullable HardLinks links;
    private final Mirror copies;
    private final Overlapping batches;
    private final boolean wasFilledEarlier;
    private final boolean mayCopy;
    private final boolean hadSpares;
    private final Map<String, Store.Dated> unlinked = new LinkedHashMap<>();

    /** Some of the files that are neither in Delta's folder nor among the spares. */
    private final Set<String> absent = new LinkedHashSet<>();

    private volatile FolderLook originals;
    private boolean isRecorded;
    private volatile boolean hasKeptAny;
    private boolean hasPassedOver;

    /** One whose files all have their spares, or -1. */
    private long sparedVersion = -1;

    /** @param mayCopy a table that keeps spares gets its copies all the same */
    Spares(Store source, Table table, boolean mayCopy, Resources resources) {
        this.source = source;
        this.table = table;
        folder = new SpareFolder(table.folder(), source.location());
        cores = resources.cores();
        links = source.isRemote() || table.folder().isRemote()
                ? null
                : new HardLinks(
                        Path.of(source.location()), Path.of(folder.store().location()));
        copies = new Mirror(source, folder.store(), resources);
        batches = new Overlapping(cores);
        isRecorded = table.keepsSpares();
        wasFilledEarlier = !isRecorded && folder.wasFilledEarlier();
        this.mayCopy = mayCopy || isRecorded || wasFilledEarlier;
        hadSpares = FolderLook.at(folder.store()) != FolderLook.EMPTY;
        originals = FolderLook.BLIND;
    }

    /** Makes up for earlier imports that kept no spares. Older versions need those of the removed files. */
    synchronized void keepEarlier() {
        if (isRecorded) {
            return;
        }
        View view = table.read(At.newest());
        boolean isEmpty = view.files().stream().allMatch(run -> run.liveRows() == 0);
        if (!isEmpty && !hadSpares && !(mayKeepAny() && FolderLook.holdsData(source.location()))) {
            return;
        }
        begin();
        view.files().forEach(run -> keepAll(run, RowBatch.EXTERNAL));
        makeDurable();
        sparedVersion = absent.isEmpty() && !hasPassedOver ? view.version() : -1;
        boolean hasFiles = hasKeptAny;
        table.vacuum().removalRecords().forEach(run -> keepAll(run, 0));
        makeDurable();
        if (sparedVersion >= 0 && hasFiles) {
            record();
        }
    }

    private boolean mayKeepAny() {
        return mayCopy || links != null;
    }

    /** Only after Delta's log was listed, so that the files which it names are found. */
    synchronized void begin() {
        originals = FolderLook.at(source);
        absent.clear();
        hasPassedOver = false;
    }

    /** For a file that Delta's log adds. It replaces the spare of an earlier file of that path. */
    void keep(String path) {
        keep(Store.Dated.named(path), true);
    }

    /** The same for one of which more is known. A copy within S3 is then sure to be of that very file. */
    void keep(Store.Dated file, boolean mayLink) {
        String path = file.name();
        if (!Names.isValid(path)) {
            return;
        }
        if (mayLink && links != null && links.link(path)) {
            hasKeptAny = true;
        } else if (!hadSpares && originals.of(path) == FolderLook.Presence.ABSENT) {
            noteAbsent(path);
        } else {
            copyLater(file);
        }
    }

    /**
     * Makes the spares durable, before the commit of their files.
     *
     * @param wereRemoved whether Delta's log has removed all these files since it was read
     * @throws Overtaken if Delta's vacuum has taken a file
     */
    synchronized void settle(Predicate<Set<String>> wereRemoved) {
        makeDurable();
        if (absent.isEmpty()) {
            if (!isRecorded && sparedVersion >= 0 && !hasPassedOver && (mayCopy || hasKeptAny)) {
                record();
            }
            return;
        }
        String file = source.location() + "/" + absent.iterator().next();
        if (wereRemoved.test(absent)) {
            throw new Overtaken("Delta's VACUUM has deleted " + file + " during the import, which committed nothing.");
        }
        if (isRecorded && !hasKeptAny) {
            // A table that was empty turns out to be one of entries alone.
            table.endSparesIfEmpty();
            isRecorded = table.keepsSpares();
        }
        if (isRecorded || wasFilledEarlier || (mayCopy && hasKeptAny)) {
            throw LedgerlineException.badRequest("Delta's log lists " + file + ", which is missing. Nothing was"
                    + " imported. Put the file back, or remove its entry in Delta, as FSCK REPAIR TABLE does."
                    + (isRecorded || wasFilledEarlier ? "" : " --no-copies takes the entry as it is."));
        }
        sparedVersion = -1;
    }

    /** Makes the spares durable, and gives the location of a file that could get none since it has gone or changed. */
    synchronized Optional<String> findAbsent() {
        makeDurable();
        return absent.stream().findFirst().map(path -> source.location() + "/" + path);
    }

    /** Whether the log says that the table keeps spares. */
    synchronized boolean isRecorded() {
        return isRecorded;
    }

    /** For a table that was dropped without files. */
    static void discard(Store source, Store tableFolder) {
        Store spares = new SpareFolder(tableFolder, source.location()).store();
        List<String> names;
        do {
            names = spares.list("", "", 10_000);
            spares.delete(names);
        } while (!names.isEmpty());
    }

    /** Waits for the copies that a failed import has under way. */
    @Override
    public synchronized void close() {
        batches.close();
    }

    private void record() {
        table.keepSpares(sparedVersion);
        isRecorded = true;
    }

    private void makeDurable() {
        startCopies();
        batches.finish();
        if (links != null) {
            links.sync();
        }
    }

    private synchronized void copyLater(Store.Dated file) {
        unlinked.put(file.name(), file);
        if (unlinked.size() == COPIES_AT_ONCE) {
            startCopies();
        }
    }

    private void startCopies() {
        Map<String, Store.Dated> files = Map.copyOf(unlinked);
        List<String> paths = List.copyOf(unlinked.keySet());
        unlinked.clear();
        if (!mayCopy) {
            // A copy that an unfinished import has left must not stand for a later file of its path.
            Set<String> lacking = Set.copyOf(lackingAmong(paths));
            lacking.forEach(this::passOver);
            paths = paths.stream().filter(path -> !lacking.contains(path)).toList();
        }
        List<String> gone = new ArrayList<>();
        List<String> wanted = new ArrayList<>();
        paths.forEach(path -> (originals.of(path) == FolderLook.Presence.ABSENT ? gone : wanted).add(path));
        int count = paths.size();
        batches.start(() -> {
            gone.addAll(copy(wanted.stream().map(files::get).toList()));
            return () -> {
                List<String> lacking = lackingAmong(gone);
                lacking.forEach(this::noteAbsent);
                // A spare that is there may be that of an earlier file, which a folder's writer has replaced.
                gone.stream()
                        .filter(path -> Objects.requireNonNull(files.get(path)).tag() != null)
                        .forEach(this::noteAbsent);
                hasKeptAny |= lacking.size() < count;
            };
        });
    }

    private void passOver(String path) {
        hasPassedOver = true;
        if (originals.of(path) == FolderLook.Presence.ABSENT) {
            noteAbsent(path);
        }
    }

    private synchronized void noteAbsent(String path) {
        if (absent.size() < FILES_AT_ONCE) {
            absent.add(path);
        }
    }

    private List<String> lackingAmong(List<String> paths) {
        return hadSpares && !paths.isEmpty() ? folder.lackingAmong(paths, cores) : paths;
    }

    /** Returns those that Delta's folder lacks. */
    private List<String> copy(List<Store.Dated> files) {
        try {
            return copies.copy(files, hadSpares);
        } catch (LedgerlineException e) {
            throw new LedgerlineException(
                    e.code(),
                    "The import could not copy the files to "
                            + folder.store().location()
                            + ", and committed nothing. " + e.detail()
                            + (isRecorded || wasFilledEarlier
                                    ? ""
                                    : " With --no-copies, the table depends on their folder instead."),
                    e);
        }
    }

    private void keepAll(MaskedRun run, int flags) {
        KeyMerge files = new KeyMerge(List.of(run), 1 << 16);
        for (boolean more = files.advance(); more; ) {
            List<String> paths = new ArrayList<>();
            for (; more && paths.size() < FILES_AT_ONCE; more = files.advance()) {
                if ((files.cursor().flags() & flags) == flags
                        && Names.isValid(files.cursor().path())) {
                    paths.add(files.cursor().path());
                }
            }
            // Such a spare is its entry's, while Delta may have given the path to another file since.
            List<String> wanted = wasFilledEarlier ? lackingAmong(paths) : paths;
            hasKeptAny |= wanted.size() < paths.size();
            wanted.forEach(this::keep);
        }
    }
}
