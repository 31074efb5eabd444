package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.TableDefinition;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.cache.Stores;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.memory.MemoryBudget.Use;
import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.run.BlockReader;
import dev.ledgerline.core.run.Contradictions;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RowBatch;
import dev.ledgerline.core.run.Run;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.parquet.ColumnLookup;
import dev.ledgerline.parquet.FileColumn;
import dev.ledgerline.parquet.Hazard;
import dev.ledgerline.parquet.Hazards;
import dev.ledgerline.parquet.Int96Pages;
import dev.ledgerline.parquet.NullCounts;
import dev.ledgerline.parquet.Pages;
import dev.ledgerline.parquet.StoredFooter;
import dev.ledgerline.parquet.StoredPartitions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds what Iceberg's readers would get wrong in files, and the record counts that were not committed. A commit never opens
 * a data file, so this is the only place that can know. It reads the footers of the files that are not stated to conform, and
 * remembers what they said. Not thread-safe.
 */
final class Footers {
    private static final ColumnLookup.Gaps NO_GAPS =
            new ColumnLookup.Gaps(new BitSet(), new BitSet(), Set.of(), Set.of(), List.of(), true);

    /** Each holds a page of a file. */
    private static final int PAGE_READERS = 4;

    /** Each batch waits for its slowest read. */
    private static final int BATCH_FILES = 4_096;

    private final Resources resources;
    private final WaitingThreads readers;
    private final TableInfo table;
    private final BiConsumer<Store, String> onUncounted;
    private final ColumnLookup columns;
    private final Hazards hazards;
    private final int leaves;
    private final int schemaHash;
    private final FileValues values;
    private final Store ownFolder;
    private final List<Planned> batch = new ArrayList<>();

    /** The committed values of each partition column, in the order of the batch. */
    private final List<Vector> batchPartitions;

    private final ImportedFiles imported;
    private final Map<String, Store> importedFolders = new HashMap<>();
    private volatile @Nullable Judged lastJudged;

    interface Refusal {
        LedgerlineException of(Store folder, String path, Hazard hazard);
    }

    private record Judged(StoredFooter footer, ColumnLookup.Gaps gaps) {}

    /** Names the rows of a run that have passed. A new column may claim an id or a name that was harmless before. A copy of a table has the same id and runs, but its own files and later columns. */
    private record Passed(
            String location, String tableId, int leaves, int schemaHash, RunId run, boolean believesEntries) {}

    private record Planned(
            Store folder, String path, long size, Run run, int row, boolean counted, CheckedRows passed) {}

    /** @param onUncounted is told the folder and the path of each file that has neither a footer nor a committed count */
    Footers(
            Resources resources,
            WaitingThreads readers,
            TableInfo table,
            ImportedFiles imported,
            BiConsumer<Store, String> onUncounted) {
        this.imported = imported;
        this.onUncounted = onUncounted;
        this.resources = resources;
        this.readers = readers;
        this.table = table;
        columns = new ColumnLookup(table.definition());
        hazards = new Hazards(table.definition());
        leaves = table.definition().leaves().size();
        schemaHash = table.schema().hashCode();
        List<DataType> partitionTypes =
                table.definition().partitionColumns().stream().map(Field::type).toList();
        values = new FileValues(partitionTypes);
        batchPartitions = FileValues.vectorsOf(partitionTypes);
        // Opened without the disk cache, which is for metadata.
        ownFolder = Stores.open(table.location());
    }

    static LedgerlineException uncounted(Store folder, String path) {
        return LedgerlineException.badRequest(
                "%s/%s is missing or is not Parquet, and was committed without numRecords. Put it back, or remove it."
                        .formatted(folder.location(), path));
    }

    /** @param believesEntries whether to pass a file unread that conformed when it was committed */
    Map<RunId, CheckedRows> check(Collection<Selection> files, boolean believesEntries) {
        Map<RunId, CheckedRows> checked = new HashMap<>();
        Map<RunId, CheckedRows> grown = new HashMap<>();
        for (Selection selection : files) {
            RunId run = selection.run().ref().id();
            CheckedRows passed = checked.computeIfAbsent(run, unused -> resources
                    .cache()
                    .getShared(keyOf(run, believesEntries), CheckedRows::new, CheckedRows::compact));
            RoaringBitmap unknown = passed.unknownAmong(selection.rows());
            if (!unknown.isEmpty()) {
                grown.put(run, passed);
                enqueue(selection.run(), unknown, passed, believesEntries);
            }
        }
        readBatch();
        grown.forEach((run, passed) -> resources.cache().put(keyOf(run, believesEntries), passed, passed.compact()));
        return checked;
    }

    static List<Selection> having(
            Collection<Selection> files, Map<RunId, CheckedRows> checked, Predicate<ColumnLookup.Gaps> test) {
        Map<RunId, RoaringBitmap> byRun = new HashMap<>();
        checked.forEach((run, passed) -> byRun.put(run, passed.having(test)));
        List<Selection> found = new ArrayList<>();
        for (Selection selection : files) {
            RoaringBitmap rows = RoaringBitmap.and(
                    selection.rows(),
                    Objects.requireNonNull(byRun.get(selection.run().ref().id())));
            if (!rows.isEmpty()) {
                found.add(new Selection(selection.run(), rows));
            }
        }
        return found;
    }

    /**
     * Clears the hazards of INT96 that the files' values rule out. Spark writes it by default, and keeps no statistics of
     * arrays, maps or late columns.
     *
     * @param refusal makes what is thrown at the first hazard that stands. Without one, all files are read
     */
    void readInt96(
            Collection<Selection> files,
            Map<RunId, CheckedRows> checked,
            Predicate<Hazard> matters,
            @Nullable Refusal refusal) {
        Predicate<Hazard> doubted = matters.and(hazard -> hazard.cause() == Hazard.Cause.FAR_INT96);
        Int96Pages pages = new Int96Pages(resources.memory(), Use.PLAN);
        AtomicBoolean isRefused = new AtomicBoolean();
        for (Selection found :
                having(files, checked, gaps -> gaps.hazards().stream().anyMatch(doubted))) {
            CheckedRows passed = passedOf(found, checked);
            List<Planned> unread = new ArrayList<>();
            for (EntryCursor entry = found.run().entries(found.rows()); entry.advance(); ) {
                unread.add(new Planned(
                        folderOf(entry), entry.path(), entry.size(), found.run(), entry.row(), true, passed));
            }
            resources.cores().forEachBlocking(Math.min(PAGE_READERS, unread.size()), first -> {
                for (int i = first; i < unread.size() && !isRefused.get(); i += PAGE_READERS) {
                    Planned file = unread.get(i);
                    for (Hazard hazard : hazardsOf(passed, file.row, doubted)) {
                        String column = table.schema().get(hazard.column()).physicalName();
                        if (pages.fitNanoseconds(file.folder, file.path, file.size, column)) {
                            passed.clear(file.row, hazard);
                        } else if (refusal != null) {
                            isRefused.set(true);
                            throw refusal.of(file.folder, file.path, hazard);
                        }
                    }
                }
            });
        }
    }

    static CheckedRows passedOf(Selection files, Map<RunId, CheckedRows> checked) {
        return Objects.requireNonNull(checked.get(files.run().ref().id()));
    }

    static List<Hazard> hazardsOf(CheckedRows passed, int row, Predicate<Hazard> wanted) {
        return passed.gapsOf(row).stream()
                .flatMap(gaps -> gaps.hazards().stream())
                .filter(wanted)
                .toList();
    }

    Store folderOf(EntryCursor entry) {
        return (entry.flags() & RowBatch.EXTERNAL) == 0 ? ownFolder : importedFolder(entry.path());
    }

    private void enqueue(Run run, RoaringBitmap rows, CheckedRows passed, boolean believesEntries) {
        RoaringBitmap conforming = new RoaringBitmap();
        for (EntryCursor entry = run.entries(rows); entry.advance(); ) {
            int index = values.seek(run, entry.row());
            boolean counted = values.recordCounts().isPresent(index);
            if (believesEntries && counted && (entry.flags() & RowBatch.CONFORMS) != 0) {
                conforming.add(entry.row());
                continue;
            }
            for (int column = 0; column < batchPartitions.size(); column++) {
                batchPartitions.get(column).copy(batch.size(), values.partitionValues(column), index);
            }
            batch.add(new Planned(folderOf(entry), entry.path(), entry.size(), run, entry.row(), counted, passed));
            if (batch.size() == BATCH_FILES) {
                readBatch();
            }
        }
        passed.add(conforming, NO_GAPS);
    }

    private void readBatch() {
        TableDefinition definition = table.definition();
        Semaphore share = Pages.newShare(resources.memory(), Use.PLAN);
        readers.forEach(batch.size(), i -> {
            Planned file = batch.get(i);
            Pages pages = new Pages(resources.memory(), Use.PLAN, file.folder, file.path, share);
            StoredPartitions stored = new StoredPartitions(definition, batchPartitions::get, i, pages);
            StoredFooter footer = StoredFooter.of(
                    file.folder, file.path, file.size, StoredFooter.SMALL_SCHEMA_BYTES, stored.columns(), stored);
            if (footer == null) {
                if (!file.counted) {
                    onUncounted.accept(file.folder, file.path);
                }
                return;
            }
            ColumnLookup.Gaps gaps = gapsOf(footer);
            if (!file.counted) {
                file.passed.addRecordCount(file.row, footer.records());
            }
            List<Hazard> found = stored.addedTo(standing(gaps.hazards(), file));
            file.passed.add(file.row, gaps.with(NullCounts.addedTo(found, definition, footer, pages, file.size)));
        });
        batch.clear();
        batchPartitions.forEach(Vector::clear);
    }

    private ColumnLookup.Gaps gapsOf(StoredFooter footer) {
        Judged known = lastJudged;
        if (known == null || !footer.isAlike(known.footer)) {
            FileColumn schema = FileColumn.of(footer.schema());
            List<Hazard> found = new ArrayList<>();
            columns.misreading(schema)
                    .ifPresent(problem -> found.add(new Hazard(0, false, Hazard.Cause.FOREIGN_IDS, problem)));
            found.addAll(hazards.of(footer));
            known = new Judged(footer, columns.gaps(schema, found));
            lastJudged = known;
        }
        return known.gaps;
    }

    /** Most files in the legacy calendar or with INT96 hold no value that is far enough out for it to matter. */
    private List<Hazard> standing(List<Hazard> possible, Planned file) {
        if (possible.stream().noneMatch(Hazard::dependsOnValues)) {
            return possible;
        }
        RowBatch statistics = new RowBatch();
        new BlockReader().readRows(file.run, new int[] {file.row}, 0, 1, statistics);
        Contradictions.removeFrom(statistics);
        return hazards.standing(possible, statistics, 0);
    }

    private Store importedFolder(String path) {
        return importedFolders.computeIfAbsent(imported.rootOf(path), root -> {
            Store opened = Stores.open(root);
            // Its files would all seem absent, and so pass unchecked.
            if (!opened.isRemote() && !Files.isDirectory(Path.of(root))) {
                throw LedgerlineException.badRequest(
                        "The coordinator cannot check the imported files' columns for Iceberg,"
                                + " since it has no folder " + root + ". Mount that on every coordinator.");
            }
            return opened;
        });
    }

    private Passed keyOf(RunId run, boolean believesEntries) {
        return new Passed(table.location(), table.id(), leaves, schemaHash, run, believesEntries);
    }
}
