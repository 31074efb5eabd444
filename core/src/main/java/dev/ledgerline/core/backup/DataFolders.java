package dev.ledgerline.core.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.api.SpareRoot;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.SpareFolder;
import dev.ledgerline.core.catalog.Placement;
import dev.ledgerline.core.log.snapshot.DeadRows;
import dev.ledgerline.core.log.snapshot.LiveRun;
import dev.ledgerline.core.log.snapshot.Snapshot;
import dev.ledgerline.core.log.snapshot.Storage;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RunRef;
import dev.ledgerline.core.run.lookup.KeyBatch;
import dev.ledgerline.core.store.Names;
import dev.ledgerline.core.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Where a table's data files lie: in its folder, and imported ones under its root. Thread-safe. */
final class DataFolders {
    private static final int MOST_LISTED = 4096;
    private static final String METADATA = Placement.METADATA + "/";

    private final Store own;
    private final @Nullable Store root;
    private final @Nullable String rootLocation;
    private final boolean reusesNames;
    private final Copier copier;
    private final Map<String, Store> importedFolders = new ConcurrentHashMap<>();

    DataFolders(Store own, TableDefinition definition, Copier copier) {
        this.own = own;
        this.copier = copier;
        this.reusesNames = SpareRoot.reusesNames(definition);
        this.rootLocation = definition.root();
        this.root = definition.root() == null ? null : copier.open(definition.root());
    }

    /** For an imported file, the spare once Delta has deleted the original. That may happen while it is read. */
    StoredFile fileOf(FileWalk.File file) {
        StoredFile original = fileIn(file.imported() && root != null ? root : own, file);
        return !file.imported() || (!reusesNames && original.isThere()) ? original : lastingFileOf(file);
    }

    /** For an imported file, the spare if there is one. */
    StoredFile lastingFileOf(FileWalk.File file) {
        Store folder = file.imported() && rootLocation != null
                ? imported(SpareFolder.toRead(rootLocation, own.location(), file.path(), file.size(), this::imported))
                : own;
        return fileIn(folder, file);
    }

    private static StoredFile fileIn(Store folder, FileWalk.File file) {
        return new StoredFile(folder, file.path(), file.size(), file.modificationTime(), file.crc32c());
    }

    private Store imported(String location) {
        return importedFolders.computeIfAbsent(location, copier::open);
    }

    /**
     * {@code files} without entries whose files are surely absent. Where there are few files, a listing tells that however
     * many entries there are.
     *
     * @param copies the runs of a {@link CopyIndex}, whose paths count as present
     */
    Snapshot narrow(Snapshot files, List<RunRef> copies, Storage storage) {
        boolean areFewCopied = copies.stream().mapToLong(RunRef::rows).sum() < MOST_LISTED;
        List<String> listed = root == null && areFewCopied ? listIfFew() : null;
        if (listed == null || mayHoldLinks()) {
            return files;
        }
        Set<String> names = new TreeSet<>(Names.ORDER);
        names.addAll(listed);
        for (RunRef run : copies) {
            EntryCursor copy = storage.runs().open(run).entries();
            for (int row = 0; row < run.rows(); row++) {
                copy.seek(row);
                names.add(copy.path());
            }
        }
        KeyBatch paths = new KeyBatch(Math.max(1, names.size()));
        names.stream().map(name -> name.getBytes(UTF_8)).forEach(path -> paths.add(path, 0, path.length));
        List<LiveRun> narrowed = new ArrayList<>();
        for (LiveRun run : files.runs()) {
            RoaringBitmap rows = new RoaringBitmap();
            storage.runs().open(run.ref()).find(paths, (key, row) -> rows.add(row));
            run.dead().mask(storage).removeFrom(rows);
            if (!rows.isEmpty()) {
                narrowed.add(new LiveRun(
                        run.ref(),
                        new DeadRows(
                                null, RoaringBitmap.flip(rows, 0L, run.ref().rows()))));
            }
        }
        return new Snapshot(narrowed);
    }

    /** A listing leaves symbolic links out, but what lies behind them is not missing. */
    private boolean mayHoldLinks() {
        if (!own.location().startsWith("/")) {
            return false;
        }
        try (Stream<Path> top = Files.list(Path.of(own.location()))) {
            for (var entries = top.filter(entry -> !entry.endsWith(Placement.METADATA))
                            .iterator();
                    entries.hasNext(); ) {
                try (Stream<Path> below = Files.walk(entries.next())) {
                    if (below.anyMatch(Files::isSymbolicLink)) {
                        return true;
                    }
                }
            }
            return false;
        } catch (IOException | UncheckedIOException changedMeanwhile) {
            return true;
        }
    }

    private @Nullable List<String> listIfFew() {
        List<String> names = new ArrayList<>(own.list("", "", MOST_LISTED));
        names.removeIf(name -> Names.ORDER.compare(name, METADATA) > 0);
        // Past the log, in which no name has this letter.
        names.addAll(own.list("", METADATA + Character.toString(Character.MAX_CODE_POINT - 2), MOST_LISTED));
        return names.size() < MOST_LISTED ? names : null;
    }

    /** Whether {@code folder} is one of these, or lies in one. */
    boolean contain(Store folder) {
        return Stream.concat(Stream.of(own), Stream.ofNullable(root))
                .anyMatch(data -> (folder.location() + "/").startsWith(data.location() + "/"));
    }
}
