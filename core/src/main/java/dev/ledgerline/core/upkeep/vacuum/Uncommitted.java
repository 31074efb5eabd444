package dev.ledgerline.core.upkeep.vacuum;

import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.UncommittedFiles;
import dev.ledgerline.core.action.NoteNames;
import dev.ledgerline.core.cluster.Request;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.log.replay.Listing;
import dev.ledgerline.core.log.state.TableState;
import dev.ledgerline.core.run.MaskedRun;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.sequence.TableLog;
import dev.ledgerline.core.staging.WriteNotes;
import dev.ledgerline.core.store.ListedDates;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * What writers have stored in a table's folder and not committed, however young. Vacuum gives it a day, which an erasure
 * cannot. Thread-safe.
 */
public final class Uncommitted {
    private static final int NOTES_PER_PAGE = 200;

    /** With the paths of one more note, they still fit a request. */
    private static final int PATHS_PER_PAGE = 500;

    private static final int SPARES_PER_ROUND = 8000;

    private final TableLog table;
    private final Router router;
    private final Store dataFiles;
    private final Orphans orphans;
    private final WriteNotes notes;

    public Uncommitted(TableLog table, Router router) {
        this.table = table;
        this.router = router;
        this.dataFiles = table.dataFiles();
        this.orphans = new Orphans(table, dataFiles, router);
        this.notes = new WriteNotes(dataFiles, table.storage().platform());
    }

    /** The stored data files that the next notes list, and that the log does not know. */
    public UncommittedFiles page(String after) {
        TableState state = table.current();
        Set<String> noted = new HashSet<>();
        String last = null;
        for (Iterator<String> names = notes.notesAfter(after, NOTES_PER_PAGE).iterator();
                names.hasNext() && noted.size() < PATHS_PER_PAGE; ) {
            last = names.next();
            noted.addAll(notes.pathsIn(last, state.id()));
        }
        noted.removeIf(NoteNames::isSource);
        return new UncommittedFiles(
                orphans.storedAmong(unknownAmong(noted)).stream()
                        .map(Store.Dated::name)
                        .toList(),
                last);
    }

    /** Claims these paths for good and deletes their files, but for those that the log knows by now. */
    public void discard(List<String> paths) {
        TableState state = table.current();
        Set<String> unnoted = new HashSet<>(paths);
        forEachNote(note -> notes.pathsIn(note, state.id()).forEach(unnoted::remove), unnoted::isEmpty);
        // Like vacuum, it touches no file of a stranger's.
        Set<String> noted = new HashSet<>(paths);
        noted.removeAll(unnoted);
        orphans.round(noted, state, false, this::delete);
    }

    private void forEachNote(Consumer<String> action, BooleanSupplier isDone) {
        for (String after = ""; !isDone.getAsBoolean(); ) {
            List<String> names = notes.notesAfter(after, NOTES_PER_PAGE);
            if (names.isEmpty()) {
                return;
            }
            names.forEach(action);
            after = names.get(names.size() - 1);
        }
    }

    /** Rows that are staged for a merge, and the notes that name a file which is gone, or a folder which is. */
    public List<String> traces() {
        List<String> traces = new ArrayList<>(Listing.of(dataFiles, NoteNames.SOURCE)
                .filter(NoteNames::isSource)
                .toList());
        String tableId = table.current().id();
        Map<String, Boolean> folders = new HashMap<>();
        forEachNote(
                note -> {
                    List<String> paths = notes.pathsIn(note, tableId);
                    if (!telling(note, paths, folders).isEmpty()) {
                        traces.add(note);
                    }
                },
                () -> false);
        return traces;
    }

    /** The paths of a note that nothing else in the table's folder shows. A writer's own file names tell nothing. */
    private List<String> telling(String note, List<String> paths, Map<String, Boolean> folders) {
        if (notes.authorOf(note) != null) {
            Set<String> stored =
                    orphans.storedAmong(paths).stream().map(Store.Dated::name).collect(Collectors.toSet());
            return paths.stream().filter(path -> !stored.contains(path)).toList();
        }
        return LinkedFolders.leaveOut(paths, dataFiles).stream()
                .filter(path -> !folders.computeIfAbsent(
                        LinkedFolders.folderOf(path),
                        folder -> !Names.isValid(folder)
                                || !dataFiles.list(folder + "/", "", 1).isEmpty()))
                .toList();
    }

    /** Those of some {@link #traces} that their writers have not withdrawn. */
    public List<String> stillStored(List<String> traces) {
        return ListedDates.findAll(
                        traces, dataFiles, table.storage().resources().cores())
                .stream()
                .map(Store.Dated::name)
                .toList();
    }

    /** Deletes {@link #traces}. What else a note lists stays noted. */
    public void remove(List<String> traces) {
        String tableId = table.current().id();
        Map<String, Boolean> folders = new HashMap<>();
        List<String> oldNotes = traces.stream().filter(NoteNames::isNote).toList();
        for (String note : oldNotes) {
            List<String> paths = new ArrayList<>(notes.pathsIn(note, tableId));
            paths.removeAll(Set.copyOf(telling(note, paths, folders)));
            notes.write(tableId, paths, notes.authorOf(note));
        }
        delete(orphans.storedAmong(oldNotes));
        orphans.takeUnclaimed(
                traces.stream().filter(NoteNames::isSource).collect(Collectors.toSet()), ".parquet", this::delete);
    }

    /** Deletes what the processes of ended merges have left for each other. The files that it lists are noted for vacuum too. */
    public void removeNotesOfEndedMerges() {
        for (String folder : dataFiles.folders(NoteNames.FOLDER)) {
            RunId merge = RunId.parse(folder);
            // A merge is open before it has a folder.
            if (merge != null && table.current().merge(merge).isEmpty()) {
                delete(orphans.storedAmong(Listing.of(dataFiles, NoteNames.FOLDER + folder + "/")
                        .filter(NoteNames::isNote)
                        .toList()));
            }
        }
    }

    /** Deletes the spares that a killed import has made of files which it never committed. Their paths are claimed for good. */
    public void discardStraySpares() {
        String root = table.current().definition().root();
        if (root == null || !Names.isValid(SpareRoot.folderFor(root))) {
            return;
        }
        String folder = SpareRoot.folderFor(root);
        for (String after = ""; after != null; ) {
            List<String> paths = dataFiles.under(folder).list("", after, SPARES_PER_ROUND);
            discardSpares(
                    folder, paths.stream().filter(WriteNotes::couldBeCommitted).collect(Collectors.toSet()));
            after = paths.size() < SPARES_PER_ROUND ? null : paths.get(paths.size() - 1);
        }
    }

    private void discardSpares(String folder, Set<String> paths) {
        if (paths.isEmpty()) {
            return;
        }
        TableState state = table.current();
        try (DeadFiles deadFiles = new DeadFiles(table.storage())) {
            MaskedRun stray = deadFiles.unknownAmong(paths, state);
            if (stray.liveRows() > 0) {
                RunRef claim = new LastingClaims(table.storage(), router).make(stray, state);
                delete(
                        StoredFiles.among(
                                        orphans.pathsOf(stray),
                                        dataFiles.under(folder),
                                        table.storage().resources().cores())
                                .stream()
                                .map(spare -> spare.renamed(folder + "/" + spare.name()))
                                .toList());
                router.send(new Request.FinishClaim(claim.id()));
            }
        }
    }

    /** One of the data files that Iceberg's writers stored before that time and have not committed, if there is any. */
    public Optional<String> stockFileBefore(long millis) {
        List<String> found = new ArrayList<>();
        orphans.forEachOld(StockFolders.of(table.current().id()).data(), millis, paths -> {
            paths.removeIf(path -> path.endsWith(".crc"));
            orphans.storedAmong(unknownAmong(paths)).stream().limit(1).forEach(file -> found.add(file.name()));
        });
        return found.stream().findFirst();
    }

    /** They hold bounds and paths. A writer needs them only until it has committed. */
    public void removeStockManifestsBefore(long millis) {
        orphans.takeManifests(table.current(), millis, this::delete);
    }

    private List<String> unknownAmong(Set<String> paths) {
        if (paths.isEmpty()) {
            return List.of();
        }
        try (DeadFiles deadFiles = new DeadFiles(table.storage())) {
            return orphans.pathsOf(deadFiles.unknownAmong(paths, table.current()));
        }
    }

    private void delete(List<Store.Dated> files) {
        StoredFiles.delete(table, dataFiles, files);
    }
}
