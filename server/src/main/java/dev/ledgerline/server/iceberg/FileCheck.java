package dev.ledgerline.server.iceberg;

import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.api.TableInfo;
import dev.ledgerline.api.schema.DataType;
import dev.ledgerline.api.schema.Field;
import dev.ledgerline.api.schema.FieldNode;
import dev.ledgerline.api.schema.Leaf;
import dev.ledgerline.core.cache.ImportedFiles;
import dev.ledgerline.core.disk.Resources;
import dev.ledgerline.core.plan.Selection;
import dev.ledgerline.core.run.EntryCursor;
import dev.ledgerline.core.run.RunId;
import dev.ledgerline.core.run.codec.Vector;
import dev.ledgerline.core.runtime.WaitingThreads;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreException;
import dev.ledgerline.parquet.Hazard;
import dev.ledgerline.parquet.Hazards;
import dev.ledgerline.parquet.Pages;
import dev.ledgerline.parquet.StoredChunk;
import dev.ledgerline.parquet.StoredFloats;
import dev.ledgerline.parquet.StoredFooter;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.DoublePredicate;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * Refuses a page of a plan that holds a file which Iceberg would silently misread, and finds the files which only its
 * readers by position would. For one request.
 */
final class FileCheck {
    private final Resources resources;
    private final WaitingThreads readers;
    private final TableInfo table;
    private final Reader reader;
    private final Footers footers;
    private final FileValues values;

    /** @param table at its newest version, since a client may read any version with the newest columns */
    FileCheck(Resources resources, WaitingThreads readers, TableInfo table, ImportedFiles imported, Reader reader) {
        this.reader = reader;
        this.resources = resources;
        this.readers = readers;
        this.table = table;
        footers = new Footers(resources, readers, table, imported, (folder, path) -> {
            // A Java client opens a file whose count is unknown, and so finds the damage itself. PyIceberg adds up the
            // -1.
            if (reader == Reader.PYICEBERG) {
                throw Footers.uncounted(folder, path);
            }
        });
        values = new FileValues(
                table.definition().partitionColumns().stream().map(Field::type).toList());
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
        Map<RunId, CheckedRows> checked = footers.check(files, true);
        Predicate<Hazard> matters = hazard -> matters(hazard, selected, filtered)
                && (hazard.cause() != Hazard.Cause.NULL_DICTIONARY || testedForNull.contains(hazard.leaf()));
        footers.readInt96(files, checked, matters, FileCheck::refusal);
        requireNoHazard(files, checked, matters);
        if (reader == Reader.PYICEBERG) {
            requirePartitionValues(files, checked, selected, filtered);
            new NullLists(table).requireNoneRead(files, lists, search());
            return new CheckedPage(checked, Map.of());
        }
        Map<RunId, RoaringBitmap> misplaced = new HashMap<>();
        for (Selection found :
                Footers.having(files, checked, gaps -> gaps.misplaced().intersects(selected))) {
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
                        || hazard.cause() == Hazard.Cause.FOREIGN_IDS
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
                footers.check(files, !table.definition().history().widenedIds().contains(id));
        return Footers.having(files, checked, gaps -> gaps.narrowIds().contains(id));
    }

    /**
     * For a leaf among PyIceberg's {@link AbsentColumns}. Returns the files that lack it, if they can be left out.
     *
     * @param areNullsRuledOut whether the filter matches no row in which the leaf is null
     */
    List<Selection> lacking(Leaf leaf, Collection<Selection> files, boolean areNullsRuledOut) {
        int id = idOf(leaf);
        List<Selection> lacking = Footers.having(
                files, footers.check(files, false), gaps -> gaps.lackedIds().contains(id));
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
        HazardSearch.Test anyChunk = (file, size) -> {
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

    private HazardSearch search() {
        return new HazardSearch(resources, readers, table, footers::folderOf);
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
        return footers.folderOf(entry).location() + "/" + entry.path();
    }

    private static LedgerlineException refusal(Store folder, String path, Hazard hazard) {
        if (hazard.cause() == Hazard.Cause.FOREIGN_IDS) {
            return LedgerlineException.badRequest(
                    ("%s/%s %s, so Iceberg would give wrong values for it. Copy its rows with"
                                    + " 'ledgerline append' and remove it, or read the table with Ledgerline's Spark connector.")
                            .formatted(folder.location(), path, hazard.problem()));
        }
        return LedgerlineException.badRequest("%s/%s %s, so Iceberg may give wrong rows for it. %s"
                .formatted(folder.location(), path, hazard.problem(), Hazards.REMEDY));
    }

    private void requireNoHazard(
            Collection<Selection> files, Map<RunId, CheckedRows> checked, Predicate<Hazard> matters) {
        List<Selection> harmed =
                Footers.having(files, checked, gaps -> gaps.hazards().stream().anyMatch(matters));
        if (!harmed.isEmpty()) {
            Selection found = harmed.get(0);
            EntryCursor entry = found.run().entries(found.rows());
            entry.advance();
            Hazard hazard = Footers.hazardsOf(Footers.passedOf(found, checked), entry.row(), matters).stream()
                    .findFirst()
                    .orElseThrow();
            throw refusal(footers.folderOf(entry), entry.path(), hazard);
        }
    }

    private void requirePartitionValues(
            Collection<Selection> files, Map<RunId, CheckedRows> checked, BitSet selected, BitSet filtered) {
        List<Field> partitionColumns = table.definition().partitionColumns();
        for (int i = 0; i < partitionColumns.size(); i++) {
            int position = table.schema().indexOf(partitionColumns.get(i));
            if (selected.get(position) || filtered.get(position)) {
                for (Selection lacking :
                        Footers.having(files, checked, gaps -> gaps.absent().get(position))) {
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
                                .formatted(footers.folderOf(entry).location(), entry.path(), column.name(), remedy));
            }
        }
    }

    private LedgerlineException outOfPlace(EntryCursor entry) {
        entry.advance();
        return LedgerlineException.badRequest(
                ("%s/%s has no Parquet field ids, and a selected column that is a struct or is not where its id says."
                                + " Iceberg's generic, Arrow and Flink readers would give wrong values for it. Select other columns, or copy its rows with"
                                + " 'ledgerline append' and remove it. If this client is Spark, set the catalog property header.%s=true.")
                        .formatted(footers.folderOf(entry).location(), entry.path(), Reader.HEADER));
    }
}
