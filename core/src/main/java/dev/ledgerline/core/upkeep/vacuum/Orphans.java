package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.api.CommitKind;
import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.core.action.NoteNames;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.merge.KeyMerge;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.ListedDates;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Store.Dated;
import dev.ledgerline.core.upkeep.cleanup.ManifestFolders;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The part of a vacuum that deletes the files which a writer noted, or stored in the {@link StockFolders}, and never
 * committed. That writer may only be paused, so their paths are claimed for good:
 * its commit is then refused, however late it comes.
 */
final class Orphans {
    /** A round writes three log entries, so it takes in many small notes, such as those of a Spark job's tasks. */
    private static final int NOTES_PER_ROUND = 1_000;

    private static final int PATHS_PER_ROUND = 8_000;
    private static final int NAMES_PER_PAGE = 1_000;

    private final TableLog table;
    private final Storage storage;
    private final Store dataFiles;
    private final Router router;
    private final WriteNotes notes;

    Orphans(TableLog table, Store dataFiles, Router router) {
        this.table = table;
        this.storage = table.storage();
        this.dataFiles = dataFiles;
        this.router = router;
        this.notes = new WriteNotes(dataFiles, storage.platform());
    }

    /** Hands {@code delete} the files that may go, a batch at a time. A dry run leaves the log and the notes alone. */
    void run(boolean dryRun, Consumer<List<Dated>> delete) {
        takeNoted(
                table.clock().harmlessCutoffMillis(WriteNotes.PATIENCE) + WriteNotes.PATIENCE.toMillis(),
                dryRun,
                delete);
        if (!dryRun) {
            deleteHiddenNotes();
            deleteHiddenSources();
            new ManifestFolders(dataFiles).deleteExpired(table.clock().earliestMillis());
        }
        TableState state = table.current();
        String root = state.definition().root();
        if (!dryRun && !dataFiles.isRemote() && root != null && Names.isValid(SpareRoot.folderFor(root))) {
            removeHalfWrittenUnder(SpareRoot.folderFor(root) + "/");
        }
        // A stream that is down keeps the names of its uncommitted files in its checkpoint.
        long oldMillis = Math.min(
                table.clock().cutoffMillis(WriteNotes.PATIENCE),
                table.clock().cutoffMillis(state.definition().retention()));
        StockFolders folders = StockFolders.of(state.id());
        forEachOld(folders.data(), oldMillis, paths -> {
            // Hadoop stores one beside each file in a directory.
            takeUnclaimed(paths, ".crc", delete);
            paths.removeIf(path -> path.endsWith(".crc"));
            round(paths, table.current(), dryRun, delete);
        });
        takeManifests(state, oldMillis, delete);
    }

    /** Those that Iceberg's writers stored before {@code oldMillis}. */
    void takeManifests(TableState state, long oldMillis, Consumer<List<Dated>> delete) {
        StockFolders folders = StockFolders.of(state.id());
        forEachOld(folders.manifests(), oldMillis, paths -> {
            takeUnclaimed(paths, ".crc", delete);
            paths.removeIf(path -> folders.isRetainedList(path, state.oldestVersion()));
            takeUnclaimed(paths, ".avro", delete);
            takeUnclaimed(paths, ".puffin", delete);
            takeUnclaimed(paths, ".guard", delete);
        });
    }

    /** A short list is the last, or busy writers would keep this going. */
    private void deleteHiddenNotes() {
        for (List<String> hidden = notes.hidden(); !hidden.isEmpty(); ) {
            StoredFiles.delete(
                    table, dataFiles, hidden.stream().map(Dated::named).toList());
            hidden = hidden.size() < NAMES_PER_PAGE / 2 ? List.of() : notes.hidden();
        }
    }

    /** Python deletes the rows that it has staged, but in a versioned bucket that only hides them. */
    private void deleteHiddenSources() {
        List<String> before;
        List<String> hidden = List.of();
        do {
            before = hidden;
            hidden = dataFiles.listHidden(NoteNames.SOURCE);
            takeUnclaimed(
                    hidden.stream().filter(NoteNames::isSource).collect(Collectors.toSet()),
                    ".parquet",
                    files -> StoredFiles.delete(table, dataFiles, files));
        } while (hidden.size() >= NAMES_PER_PAGE / 2 && !hidden.equals(before));
    }

    void forEachOld(String folder, long oldMillis, Consumer<Set<String>> take) {
        Set<String> old = new HashSet<>();
        for (String after = ""; after != null; ) {
            List<Dated> page = dataFiles.listDated(folder + "/", after, NAMES_PER_PAGE);
            List<String> names = page == null
                    ? dataFiles.list(folder + "/", after, NAMES_PER_PAGE)
                    : page.stream().map(Dated::name).toList();
            (page == null
                            ? ListedDates.findAll(
                                    names, dataFiles, storage.resources().cores())
                            : page)
                    .stream()
                            .filter(file -> file.storedMillis().orElse(oldMillis) < oldMillis)
                            .map(Dated::name)
                            .filter(WriteNotes::couldBeCommitted)
                            .forEach(old::add);
            after = names.size() < NAMES_PER_PAGE ? null : names.get(names.size() - 1);
            if (old.size() >= PATHS_PER_ROUND || (after == null && !old.isEmpty())) {
                take.accept(old);
                old.clear();
            }
        }
    }

    /** For files that hold no rows. No commit will name them, so they need no claim. */
    void takeUnclaimed(Set<String> paths, String ending, Consumer<List<Dated>> delete) {
        Set<String> chosen =
                paths.stream().filter(path -> path.endsWith(ending)).collect(Collectors.toSet());
        if (!chosen.isEmpty()) {
            try (DeadFiles deadFiles = new DeadFiles(storage)) {
                delete.accept(storedAmong(pathsOf(deadFiles.unknownAmong(chosen, table.current()))));
            }
        }
    }

    private void takeNoted(long nowMillis, boolean dryRun, Consumer<List<Dated>> delete) {
        List<String> overdue = notes.overdue(nowMillis, "", NOTES_PER_ROUND);
        while (!overdue.isEmpty()) {
            TableState state = table.current();
            Set<String> noted = new HashSet<>();
            List<String> used = new ArrayList<>();
            int taken = 0;
            while (taken < overdue.size() && noted.size() < PATHS_PER_ROUND) {
                String note = overdue.get(taken++);
                WriteNotes.Author author = notes.authorOf(note);
                if (author != WriteNotes.Author.IMPORT || hasCommitsOfItsOwn(state)) {
                    used.add(note);
                    List<String> paths = notes.pathsIn(note, state.id());
                    noted.addAll(author == WriteNotes.Author.VACUUM ? withoutNewFiles(paths, state, dryRun) : paths);
                }
            }
            round(noted, state, dryRun, delete);
            if (!dryRun) {
                StoredFiles.delete(table, dataFiles, storedAmong(used));
            }
            overdue = notes.overdue(nowMillis, overdue.get(taken - 1), NOTES_PER_ROUND);
        }
    }

    /** A file that was stored once more since its note gets another note, and so another day. */
    private Set<String> withoutNewFiles(List<String> paths, TableState state, boolean dryRun) {
        long oldMillis = table.clock().cutoffMillis(WriteNotes.PATIENCE);
        List<String> young = storedAmong(paths).stream()
                .filter(file -> file.storedMillis().orElse(Long.MIN_VALUE) > oldMillis)
                .map(Dated::name)
                .toList();
        if (!dryRun) {
            notes.write(state.id(), young, WriteNotes.Author.VACUUM);
        }
        Set<String> old = new HashSet<>(paths);
        young.forEach(old::remove);
        return old;
    }

    /** Until then a failed import may be run again, and a claim would keep its paths out. */
    private boolean hasCommitsOfItsOwn(TableState state) {
        return state.version() > 0
                && table.versions().slotOf(state, state.version()).commits().stream()
                        .anyMatch(commit -> commit.version() == state.version()
                                && commit.info().kind() != CommitKind.IMPORT);
    }

    void round(Set<String> noted, TableState state, boolean dryRun, Consumer<List<Dated>> delete) {
        if (noted.isEmpty()) {
            return;
        }
        try (DeadFiles deadFiles = new DeadFiles(storage)) {
            MaskedRun dead = deadFiles.unknownAmong(noted, state);
            if (dead.liveRows() == 0) {
                return;
            }
            if (dryRun) {
                delete.accept(storedAmong(pathsOf(dead)));
                return;
            }
            RunRef claim = new LastingClaims(storage, router).make(dead, state);
            List<String> paths = pathsOf(dead);
            delete.accept(storedAmong(paths));
            removeHalfWritten(paths);
            router.send(new Request.FinishClaim(claim.id()));
        }
    }

    List<Dated> storedAmong(List<String> paths) {
        return StoredFiles.among(paths, dataFiles, storage.resources().cores());
    }

    /** A directory store removes the temporary files of dead writers from each folder that it lists. */
    private void removeHalfWritten(List<String> paths) {
        if (!dataFiles.isRemote()) {
            paths.stream()
                    .map(path -> path.substring(0, path.lastIndexOf('/') + 1))
                    .distinct()
                    .forEach(dataFiles::folders);
        }
    }

    private void removeHalfWrittenUnder(String folder) {
        dataFiles.folders(folder).forEach(step -> removeHalfWrittenUnder(folder + step + "/"));
    }

    List<String> pathsOf(MaskedRun run) {
        List<String> paths = new ArrayList<>();
        for (KeyMerge entries = new KeyMerge(List.of(run), 1 << 16); entries.advance(); ) {
            paths.add(entries.cursor().path());
        }
        return LinkedFolders.leaveOut(paths, dataFiles);
    }
}
