package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.scan.Selection;
import dev.ledgerline.core.store.Resources;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.Stores;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Refuses a page of a plan that holds a file which Iceberg would silently misread, and finds the files which only its
 * readers by position would. A commit never opens a data file, so this is the only place that can know. It reads the footers
 * of planned files alone, which the client is about to open anyway, and remembers those that passed. For one request.
 */
final class FileCheck {
    /** Half of the threads that wait for the store, so that commits keep the others. */
    private static final int READERS = 16;

    private static final int BATCH_FILES = 1_024;

    private final Resources resources;
    private final TableInfo table;
    private final ColumnLookup columns;
    private final Store ownFolder;
    private final List<Planned> batch = new ArrayList<>();
    private @Nullable Store importedFolder;

    /** Names the rows of a run that have passed. A new column may claim an id or a name that was harmless before. */
    private record Passed(String tableId, int columns, RunId run) {}

    private record Planned(Store folder, String path, long size, int row, CheckedRows passed) {}

    /** @param table at its newest version, since a client may read any version with the newest columns */
    FileCheck(Resources resources, TableInfo table) {
        this.resources = resources;
        this.table = table;
        columns = new ColumnLookup(table.definition(), new IcebergSchema(table.definition()));
        // Opened without the disk cache, which is for metadata.
        ownFolder = Stores.open(table.location());
    }

    /**
     * Returns the rows among {@code files} that have one of the {@code selected} columns out of place, for each run that
     * has any. For an unknown reader those are refused too.
     */
    Map<RunId, RoaringBitmap> requireReadable(Collection<Selection> files, BitSet selected, Reader reader) {
        Map<RunId, CheckedRows> checked = new HashMap<>();
        Set<RunId> grown = new HashSet<>();
        for (Selection selection : files) {
            RunId run = selection.run().ref().id();
            CheckedRows passed = checked.computeIfAbsent(run, this::knownOf);
            RoaringBitmap unknown = passed.unknownAmong(selection.rows());
            if (!unknown.isEmpty()) {
                grown.add(run);
                enqueue(selection.run().entries(unknown), passed);
            }
        }
        readBatch();
        Map<RunId, RoaringBitmap> misplaced = new HashMap<>();
        checked.forEach((run, passed) -> {
            misplaced.put(run, passed.misplacing(selected));
            if (grown.contains(run)) {
                // Of two requests that first meet a run at once one may lose, which only costs a second reading.
                resources.cache().put(keyOf(run), passed, passed.compact());
            }
        });
        Map<RunId, RoaringBitmap> planned = new HashMap<>();
        for (Selection selection : files) {
            RunId run = selection.run().ref().id();
            RoaringBitmap rows = RoaringBitmap.and(selection.rows(), Objects.requireNonNull(misplaced.get(run)));
            if (!rows.isEmpty()) {
                if (reader == Reader.UNKNOWN) {
                    throw outOfPlace(selection.run().entries(rows));
                }
                planned.computeIfAbsent(run, id -> new RoaringBitmap()).or(rows);
            }
        }
        return planned;
    }

    private LedgerlineException outOfPlace(EntryCursor entry) {
        entry.advance();
        return LedgerlineException.badRequest(
                ("%s/%s has no Parquet field ids, and a selected column that is a struct or is not where its id says."
                                + " Iceberg's generic, Arrow and Flink readers would give wrong values for it. Select other columns, or copy its rows with"
                                + " 'ledgerline append' and remove it. If this client applies the name mapping, set the catalog property header.%s=true.")
                        .formatted(folderOf(entry).location(), entry.path(), Reader.HEADER));
    }

    private Store folderOf(EntryCursor entry) {
        return (entry.flags() & RowBatch.EXTERNAL) == 0 ? ownFolder : importedFolder();
    }

    private void enqueue(EntryCursor entry, CheckedRows passed) {
        while (entry.advance()) {
            batch.add(new Planned(folderOf(entry), entry.path(), entry.size(), entry.row(), passed));
            if (batch.size() == BATCH_FILES) {
                readBatch();
            }
        }
    }

    private void readBatch() {
        resources.cores().forEachBlocking(Math.min(READERS, batch.size()), reader -> {
            FileColumn lastGood = null;
            BitSet misplaced = new BitSet();
            for (int i = reader; i < batch.size(); i += READERS) {
                Planned file = batch.get(i);
                FileColumn schema = FooterSchema.of(file.folder, file.path, file.size);
                if (schema != null) {
                    if (!schema.equals(lastGood)) {
                        requireReadable(file, schema);
                        lastGood = schema;
                        misplaced = columns.misplaced(schema);
                    }
                    file.passed.add(file.row, misplaced);
                }
            }
        });
        batch.clear();
    }

    private void requireReadable(Planned file, FileColumn schema) {
        Optional<String> problem = columns.misreading(schema);
        if (problem.isPresent()) {
            throw LedgerlineException.badRequest(
                    ("%s/%s %s, so Iceberg would give wrong values for it. Copy its rows with"
                                    + " 'ledgerline append' and remove it, or read the table with Ledgerline's Spark connector.")
                            .formatted(file.folder.location(), file.path, problem.get()));
        }
    }

    private Store importedFolder() {
        if (importedFolder == null) {
            String root = Objects.requireNonNullElse(table.definition().root(), table.location());
            Store opened = Stores.open(root);
            // Its files would all seem absent, and so pass unchecked.
            if (!opened.isRemote() && !Files.isDirectory(Path.of(root))) {
                throw LedgerlineException.badRequest(
                        "The coordinator cannot check the imported files' columns for Iceberg,"
                                + " since it has no folder " + root + ". Mount that on every coordinator.");
            }
            importedFolder = opened;
        }
        return importedFolder;
    }

    private CheckedRows knownOf(RunId run) {
        CheckedRows known = resources.cache().peek(keyOf(run));
        return known == null ? new CheckedRows() : known;
    }

    private Passed keyOf(RunId run) {
        return new Passed(table.id(), table.definition().schema().size(), run);
    }
}
