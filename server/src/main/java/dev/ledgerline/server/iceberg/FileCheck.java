package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.Leaf;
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
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.parquet.ColumnLookup;
import dev.ledgerline.parquet.FileColumn;
import dev.ledgerline.parquet.Hazard;
import dev.ledgerline.parquet.Hazards;
import dev.ledgerline.parquet.Int96Pages;
import dev.ledgerline.parquet.NullCounts;
import dev.ledgerline.parquet.Pages;
import dev.ledgerline.parquet.StoredChunk;
import dev.ledgerline.parquet.StoredFloats;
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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.DoublePredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Refuses a page of a plan that holds a file which Iceberg would silently misread, and finds the files which only its
 * readers by position would, and the record counts that were not committed. A commit never opens a data file, so this is
 * the only place that can know. It reads the footers of the planned files that are not stated to conform, and remembers
 * those that passed. For one request.
 */
final class FileCheck {
    private static final ColumnLookup.Gaps NO_GAPS =
            new ColumnLookup.Gaps(new BitSet(), new BitSet(), Set.of(), Set.of(), List.of());

    /** Each holds a page of a file. */
    private static final int PAGE_READERS = 4;

    /** Each batch waits for its slowest read. */
    private static final int BATCH_FILES = 4_096;

    private final Resources resources;
    private final WaitingThreads readers;
    private final TableInfo table;
    private final Reader reader;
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

    private record Judged(StoredFooter footer, ColumnLookup.Gaps gaps) {}

    /** Names the rows of a run that have passed. A new column may claim an id or a name that was harmless before. A copy of a table has the same id and runs, but its own files and later columns. */
    private record Passed(
            String location, String tableId, int leaves, int schemaHash, RunId run, boolean believesEntries) {}

    private record Planned(
            Store folder, String path, long size, Run run, int row, boolean counted, CheckedRows passed) {}

    /** @param table at its newest version, since a client may read any version with the newest columns */
    FileCheck(Resources resources, WaitingThreads readers, TableInfo table, ImportedFiles imported, Reader reader) {
        this.imported = imported;
        this.reader = reader;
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

    /**
     * @param lists the columns in which a list or a map of structs is read
     * @param filtered the columns of the filter, which need not be among the {@code selected} ones
     * @param testedForNull the leaves whose nulls the filter asks for
     */
    CheckedPage requireReadable(
            Collection<Selection> files,
            BitSet selected,
            BitSet lists,
            BitSet filtered,
            Set<List<String>> testedForNull) {
        Map<RunId, CheckedRows> checked = check(files, true);
        Predicate<Hazard> matters = hazard -> matters(hazard, selected, filtered)
                && (hazard.cause() != Hazard.Cause.NULL_DICTIONARY || testedForNull.contains(hazard.leaf()));
        readInt96(files, checked, matters.and(hazard -> hazard.cause() == Hazard.Cause.FAR_INT96));
        requireNoHazard(files, checked, matters);
        if (reader == Reader.PYICEBERG) {
            requirePartitionValues(files, checked, selected, filtered);
            new NullLists(table).requireNoneRead(files, lists, search());
            return new CheckedPage(checked, Map.of());
        }
        Map<RunId, RoaringBitmap> misplaced = new HashMap<>();
        for (Selection found : having(files, checked, gaps -> gaps.misplaced().intersects(selected))) {
            if (reader == Reader.UNKNOWN) {
                throw outOfPlace(found.run().entries(found.rows()));
            }
            misplaced
                    .computeIfAbsent(found.run().ref().id(), id -> new RoaringBitmap())
                    .or(found.rows());
        }
        return new CheckedPage(checked, misplaced);
    }

    private boolean matters(Hazard hazard, BitSet selected, BitSet filtered) {
        Hazard.Engine engine = reader == Reader.PYICEBERG ? Hazard.Engine.PYICEBERG : Hazard.Engine.ICEBERG_FOR_JAVA;
        return hazard.harms(engine)
                && (hazard.cause() == Hazard.Cause.SPELLING
                        || filtered.get(hazard.column())
                        || (selected.get(hazard.column()) && !hazard.harmsOnlyFilters()));
    }

    /** For the files in which PyIceberg would misjudge rows by its {@link NarrowedLiterals}. */
    void requireWide(Leaf leaf, Collection<Selection> files) {
        boolean isWide = leaf.type() == DataType.Primitive.LONG || leaf.type() == DataType.Primitive.DOUBLE;
        List<Selection> narrow = isWide
                ? narrower(leaf, files)
                : files.stream().filter(some -> !some.rows().isEmpty()).toList();
        if (!narrow.isEmpty()) {
            throw LedgerlineException.badRequest(
                    ("%s holds '%s' in 32 bits, as a file does from before a column was widened. PyIceberg would convert the filter's number to that, and may give wrong rows."
                                    + " Use a number that 32 bits hold exactly, or filter the rows after the scan.")
                            .formatted(firstLocation(narrow), leaf.name()));
        }
    }

    private List<Selection> narrower(Leaf leaf, Collection<Selection> files) {
        int id = idOf(leaf);
        Map<RunId, CheckedRows> checked =
                check(files, !table.definition().history().widenedIds().contains(id));
        return having(files, checked, gaps -> gaps.narrowIds().contains(id));
    }

    /**
     * For a leaf among PyIceberg's {@link AbsentColumns}. Returns the files that lack it, if they can be left out.
     *
     * @param areNullsRuledOut whether the filter matches no row in which the leaf is null
     */
    List<Selection> lacking(Leaf leaf, Collection<Selection> files, boolean areNullsRuledOut) {
        int id = idOf(leaf);
        List<Selection> lacking =
                having(files, check(files, false), gaps -> gaps.lackedIds().contains(id));
        if (!areNullsRuledOut && !lacking.isEmpty()) {
            throw LedgerlineException.badRequest(
                    ("%s lacks the column '%s', so PyIceberg would take a negated test of it for true."
                                    + " Join that test with 'AND %2$s IS NOT NULL' or with 'OR %2$s IS NULL'.")
                            .formatted(firstLocation(lacking), leaf.name()));
        }
        return lacking;
    }

    /** PyIceberg fails on a file whose decimal type cannot hold a filter's number. */
    void requireDigits(Leaf leaf, int wholeDigits, Collection<Selection> files) {
        requireNoChunk(
                leaf,
                narrower(leaf, files),
                "fewer digits than " + wholeDigits,
                (file, chunk) -> chunk.leaf().type() instanceof DataType.Decimal stored
                        && stored.precision() - stored.scale() < wholeDigits,
                ("holds '%s' with fewer digits than the filter's number has, as a file does from before a column was widened. PyIceberg would convert the number to that type, and fail."
                                + " Use a smaller number, or filter the rows after the scan.")
                        .formatted(leaf.name()));
    }

    /** For a zero in one of PyIceberg's lists. */
    void requireNoOtherZero(FloatTerms.Doubt listed, Collection<Selection> files) {
        double other = -listed.value();
        requireNoChunk(
                listed.leaf(),
                files,
                "exactly " + other,
                (file, chunk) -> StoredFloats.mayHold(file, chunk, value -> Double.compare(value, other) == 0),
                "may hold %s in '%s', which PyIceberg's IN does not take for %s. Test '%2$s = 0' apart from the list."
                        .formatted(other, listed.leaf().name(), listed.value()));
    }

    /** For files that must do without their {@link EmptyVectors}. */
    void requireNone(FloatTerms.Doubt doubt, Collection<Selection> files, StoreException cause) {
        DoublePredicate sought = doubt.value() == 0 ? value -> value == 0 : Double::isNaN;
        requireNoChunk(
                doubt.leaf(),
                files,
                "any " + doubt.value(),
                (file, chunk) -> StoredFloats.mayHold(file, chunk, sought),
                "may hold %s in '%s', which PyIceberg finds only by a file that the store did not take (%s). Filter the rows after the scan."
                        .formatted(doubt.value(), doubt.leaf().name(), cause.detail()));
    }

    private void requireNoChunk(
            Leaf leaf,
            Collection<Selection> files,
            String sought,
            BiPredicate<Pages, StoredChunk> test,
            String problem) {
        List<String> path = storedPathOf(leaf);
        FileSearch.Test anyChunk = (file, size) -> {
            boolean[] found = {false};
            StoredFooter footer = StoredFooter.of(
                    file.store(), file.name(), size, StoredFooter.SMALL_SCHEMA_BYTES, Set.of(path.get(0)), chunk -> {
                        found[0] = found[0]
                                || (chunk.metadata().getPath_in_schema().equals(path) && test.test(file, chunk));
                    });
            return Optional.ofNullable(footer).map(read -> found[0]);
        };
        search().requireNone(files, List.of(sought, path), anyChunk, problem);
    }

    private FileSearch search() {
        return new FileSearch(resources, readers, table, this::folderOf);
    }

    private List<String> storedPathOf(Leaf leaf) {
        return table.definition().nodes().stream()
                .flatMap(FieldNode::all)
                .filter(node -> node.all().anyMatch(below -> below.statisticsKey() == leaf.ordinal()))
                .map(node -> node.field().physicalName())
                .toList();
    }

    private int idOf(Leaf leaf) {
        return table.definition().nodes().stream()
                .flatMap(FieldNode::all)
                .filter(node -> node.statisticsKey() == leaf.ordinal())
                .findFirst()
                .orElseThrow()
                .id();
    }

    private String firstLocation(List<Selection> files) {
        EntryCursor entry = files.get(0).run().entries(files.get(0).rows());
        entry.advance();
        return folderOf(entry).location() + "/" + entry.path();
    }

    /** @param believesEntries whether to pass a file unread that conformed when it was committed */
    private Map<RunId, CheckedRows> check(Collection<Selection> files, boolean believesEntries) {
        Map<RunId, CheckedRows> checked = new HashMap<>();
        Map<RunId, CheckedRows> grown = new HashMap<>();
        for (Selection selection : files) {
            RunId run = selection.run().ref().id();
            CheckedRows passed = checked.computeIfAbsent(run, unused -> knownOf(keyOf(run, believesEntries)));
            RoaringBitmap unknown = passed.unknownAmong(selection.rows());
            if (!unknown.isEmpty()) {
                grown.put(run, passed);
                enqueue(selection.run(), unknown, passed, believesEntries);
            }
        }
        readBatch();
        // Of two requests that first meet a run at once one may lose, which only costs a second reading.
        grown.forEach((run, passed) -> resources.cache().put(keyOf(run, believesEntries), passed, passed.compact()));
        return checked;
    }

    private static List<Selection> having(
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

    /** Spark writes INT96 by default, and keeps no statistics of arrays, maps or late columns. */
    private void readInt96(Collection<Selection> files, Map<RunId, CheckedRows> checked, Predicate<Hazard> doubted) {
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
                        } else {
                            isRefused.set(true);
                            throw refusal(file.folder, file.path, hazard);
                        }
                    }
                }
            });
        }
    }

    private static CheckedRows passedOf(Selection files, Map<RunId, CheckedRows> checked) {
        return Objects.requireNonNull(checked.get(files.run().ref().id()));
    }

    private static List<Hazard> hazardsOf(CheckedRows passed, int row, Predicate<Hazard> wanted) {
        return passed.gapsOf(row).stream()
                .flatMap(gaps -> gaps.hazards().stream())
                .filter(wanted)
                .toList();
    }

    private static LedgerlineException refusal(Store folder, String path, Hazard hazard) {
        return LedgerlineException.badRequest("%s/%s %s, so Iceberg may give wrong rows for it. %s"
                .formatted(folder.location(), path, hazard.problem(), Hazards.REMEDY));
    }

    private void requireNoHazard(
            Collection<Selection> files, Map<RunId, CheckedRows> checked, Predicate<Hazard> matters) {
        List<Selection> harmed =
                having(files, checked, gaps -> gaps.hazards().stream().anyMatch(matters));
        if (!harmed.isEmpty()) {
            Selection found = harmed.get(0);
            EntryCursor entry = found.run().entries(found.rows());
            entry.advance();
            Hazard hazard = hazardsOf(passedOf(found, checked), entry.row(), matters).stream()
                    .findFirst()
                    .orElseThrow();
            throw refusal(folderOf(entry), entry.path(), hazard);
        }
    }

    private void requirePartitionValues(
            Collection<Selection> files, Map<RunId, CheckedRows> checked, BitSet selected, BitSet filtered) {
        List<Field> partitionColumns = table.definition().partitionColumns();
        for (int i = 0; i < partitionColumns.size(); i++) {
            int position = table.schema().indexOf(partitionColumns.get(i));
            if (selected.get(position) || filtered.get(position)) {
                for (Selection lacking :
                        having(files, checked, gaps -> gaps.absent().get(position))) {
                    requireValueArrives(lacking, i, selected.get(position));
                }
            }
        }
    }

    private void requireValueArrives(Selection files, int partitionColumn, boolean selected) {
        Field column = table.definition().partitionColumns().get(partitionColumn);
        Vector partition = values.partitionValues(partitionColumn);
        for (EntryCursor entry = files.run().entries(files.rows()); entry.advance(); ) {
            int index = values.seek(files.run(), entry.row());
            if (!PyIcebergPartitions.arrives(column.type(), partition, index, selected)) {
                String remedy = PyIcebergPartitions.arrives(column.type(), partition, index, true)
                        ? "Add it to selected_fields, since the filter names it"
                        : "Leave it out of the scan and its filter, or write the file's rows anew with 'ledgerline append' and remove it";
                throw LedgerlineException.badRequest(
                        "%s/%s does not hold the partition column '%s', and PyIceberg would fill in a wrong value. %s."
                                .formatted(folderOf(entry).location(), entry.path(), column.name(), remedy));
            }
        }
    }

    private LedgerlineException outOfPlace(EntryCursor entry) {
        entry.advance();
        return LedgerlineException.badRequest(
                ("%s/%s has no Parquet field ids, and a selected column that is a struct or is not where its id says."
                                + " Iceberg's generic, Arrow and Flink readers would give wrong values for it. Select other columns, or copy its rows with"
                                + " 'ledgerline append' and remove it. If this client is Spark, set the catalog property header.%s=true.")
                        .formatted(folderOf(entry).location(), entry.path(), Reader.HEADER));
    }

    private Store folderOf(EntryCursor entry) {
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
                requireCounted(file);
                return;
            }
            ColumnLookup.Gaps gaps = gapsOf(file, footer);
            if (!file.counted) {
                file.passed.addRecordCount(file.row, footer.records());
            }
            List<Hazard> found = stored.addedTo(standing(gaps.hazards(), file));
            file.passed.add(file.row, gaps.with(NullCounts.addedTo(found, definition, footer, pages, file.size)));
        });
        batch.clear();
        batchPartitions.forEach(Vector::clear);
    }

    private ColumnLookup.Gaps gapsOf(Planned file, StoredFooter footer) {
        Judged known = lastJudged;
        if (known == null || !footer.isAlike(known.footer)) {
            FileColumn schema = FileColumn.of(footer.schema());
            requireReadable(file, schema);
            known = new Judged(footer, columns.gaps(schema, hazards.of(footer)));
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

    /** A Java client opens a file whose count is unknown, and so finds the damage itself. PyIceberg adds up the -1. */
    private void requireCounted(Planned unreadable) {
        if (!unreadable.counted && reader == Reader.PYICEBERG) {
            throw LedgerlineException.badRequest(
                    "%s/%s is missing or is not Parquet, and was committed without numRecords. Put it back, or remove it."
                            .formatted(unreadable.folder.location(), unreadable.path));
        }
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

    private CheckedRows knownOf(Passed key) {
        CheckedRows known = resources.cache().peek(key);
        return known == null ? new CheckedRows() : known;
    }

    private Passed keyOf(RunId run, boolean believesEntries) {
        return new Passed(table.location(), table.id(), leaves, schemaHash, run, believesEntries);
    }
}
